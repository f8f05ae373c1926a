# The figures of releases 0.3.0 and 0.4.0

These were in the manual until 0.5.0, whose figures are in [Performance on one machine](../docs/performance.md). From [the freight workload](#the-freight-workload) on they are of release 0.3.0.
The ordered identity values were measured on an early build of 0.5.0. All are from 32-vCPU virtual machines (AMD EPYC, 125 GiB, JDK 25) on shared hosts, with the servers and the generator on the same processors and disk. Misses are in bold.

## Release 0.4.0

This release only fixes bugs. It ran alternately with 0.3.0, three times each, on new clusters of three nodes. All runs verified.

```sh
bin/tidemark workload run micro --url "$URL" --rows 300000 --benchmarks update_uniform,atomic_batch,ingest,point_read --sessions 256 --warmup 4 --duration 3
bin/tidemark workload run dispatch --url "$URL" --parcels 1000000 --input-rate 10000 --sessions 512 --warmup 3 --duration 3 \
  --shapes upsert,update_from_join,guard_join_sum,settle_with_max,claim_task,read_join_view
```

| Thousands per second, in each run | 0.3.0 | 0.4.0 | Change of the median |
|---|---|---|---|
| Point UPDATE | 42.9, 48.4, 55.8 | 46.1, 52.1, 51.6 | +7% |
| Atomic batches of 35 UPDATEs | 14.5, 19.7, 20.6 | 19.0, 18.7, 20.0 | -4% |
| Ingested rows | 1,086, 1,191, 1,274 | 1,245, 1,030, 1,337 | +4% |
| Point reads | 137, 117, 124 | 118, 100, 132 | -5% |
| `upsert` | 79.1, 80.2, 77.9 | 85.2, 78.1, 79.6 | +1% |
| `update_from_join` | 31.7, 32.8, 30.5 | 31.3, 29.1, 27.6 | -8% |
| `guard_join_sum` | 18.3, 21.0, 20.8 | 30.4, 24.0, 26.4 | +27% |
| `settle_with_max` | 0.22, 0.25, 0.30 | 6.8, 6.0, 7.3 | 28 times |
| `claim_task` | 11.0, 11.6, 10.1 | 9.4, 9.2, 9.9 | **-15%** |
| `read_join_view` | 96.5, 93.6, 85.8 | 92.0, 73.7, 89.2 | -5% |
| The mix of those six | 8.0, 8.0, 7.3 | 16.3, 15.1, 17.2 | +104% |

The ranges overlap, except for `guard_join_sum`, `settle_with_max`, `claim_task` and the mix. [cost-of-fixes.md](cost-of-fixes.md) has earlier comparisons, and what was not measured.

[The freight workload](#the-freight-workload) ran in the same way on nine nodes, with new data for each run. The host was busy during the first run of 0.3.0.

| In each run | 0.3.0 | 0.4.0 |
|---|---|---|
| Correction, steady, p50, ms | 6.4, 2.7, 2.7 | 2.9, 2.8, 2.9 |
| Correction, steady, p99, ms | 19.6, 6.9, 7.6 | 8.2, 7.2, 7.7 |
| Correction during the sweep, p99, ms | 49, 33, 29 | 36, 31, 34 |
| Correction in the 5 s after it, p99, ms | 20, 16, 27 | 22, 29, 14 |
| Sweep of 5 million rows, s | 3.7, 3.9, 3.5 | 3.8, 4.0, 4.4 |

## Ordered identity values

Medians of three alternating runs on three nodes, per second. Single runs differed by up to a factor of two; [the journal](ordered-identity-values.md#cost) has each, and the setup.

| Into a table with an identity column | Ordered (default) | `CACHE 1000` | 0.4.0, unordered | PostgreSQL |
|---|---|---|---|---|
| INSERTs from 1; 32; 256 sessions | 499; 7,794; 46,482 | 488; 11,809; 58,002 | 822; 16,574; 72,263 | 1,118; 16,854; 29,400 |
| Pipelines of 35 INSERTs from 32 sessions | 5,513 | 8,238 | 10,088 | 2,891 |
| Rows of one large COPY | 1,068,000 | 1,167,000 | 1,210,000 | 703,000 |

## The freight workload

Scale 1 on nine nodes: 2,500 sessions, 6,000 corrections/s, 6,000 reads/s and 40,000 events/s, with views. Each release loaded its data once. They then
ran alternately, three times each, with a restart before every run, so each sweep is the first on its JVMs. All runs verified.

```sh
bin/tidemark cluster start --nodes 9 --data-dir /tmp/freight
url=postgresql://tidemark@$(seq -f 127.0.0.1:%g -s, 7432 3 7447)/tidemark
bin/tidemark workload init freight --url "$url" --scale 1
bin/tidemark workload run freight --url "$url" --warmup 25 --duration 10
```

Latencies are in ms from the intended send time, and include the generator's wake-up delay, whose p99 was 1.6 to 3.6 ms. Both releases ran under the
generator of 0.3.0. Each cell lists the three runs.

| Measure | 0.3.0 | 0.2.0 | Goal |
|---|---|---|---|
| Correction, steady, p50 | 5.6, 6.4, 5.5 | 5.4, 15.5, 9.2 | None |
| Correction, steady, p99 | 20, 23, 23 | 20, 120, 39 | 5: **missed** |
| Correction during the sweep, p99 | 64, 78, 55 | 51, 47, 41 | 10: **missed** |
| Correction in the 5 s after it, p99 | 49, 58, 30 | 1,065, 41, 34 | 10: **missed** |
| Longest correction during and after the sweep | 1,012, 144, 123 | 1,688, 168, 119 | 100: **missed** |
| Hold writer during the sweep, p99 | 2,195, 1,360, 477 | 1,147, 1,999, 1,327 | 20: **missed** |
| Hold writer in the 5 s after it, p99 | 1,876, 1,343, 293 | 1,581, 1,827, 1,237 | 20: **missed** |
| Read by key, steady, p99 | 18, 20, 18 | 18, 109, 31 | None |
| Sweep of 5 million rows, s | 3.6, 4.4, 3.7 | 4.4, 4.5, 4.4 | 2.5: **missed** |

- **The p99 during the sweep is higher than on 0.2.0.** [Staging by reference](staging-by-reference.md) saves network traffic at a cost in CPU time, and here only CPU time is scarce.
- The steady figures depend on the machine: on another of the same kind, one run of each release had a correction p99 of 8.2 and 8.6 ms. With 10 reads per correction that machine
  was saturated, with a p99 of 27 and 23 ms, and **only 0.2.0 worked off the backlog of reads** from its cold start.
- A hold writer sends an update every 10 ms on one connection, so every update that takes longer also delays the next ones.

[single-machine-latency.md](single-machine-latency.md) explains the misses, and also has [the failover times of 0.3.0](separate-machines.md#faults-under-load).

## Comparison with PostgreSQL

Three Tidemark nodes against PostgreSQL 18 with a primary, two standbys and quorum commit, measured alternately. A figure is the median of three
runs, followed by their range, and a ratio is that of the medians.

```sh
compare() { bin/tidemark workload compare --nodes 3 --postgres-bin /opt/postgresql/bin --data-dir "$(mktemp -u)" "$@"; }
```

### TPC-B

```sh
compare --parts tpcb --sessions 64,512 --warmup 4 --duration 4 --repeats 1   # three times
```

This is the built-in script of pgbench, with BEGIN ... COMMIT in atomic mode and up to 10 tries; PostgreSQL runs at READ COMMITTED. Each repetition starts
new servers, so the first rows include JIT compilation. The balances agreed, no transaction failed, and PostgreSQL retried none.

| Scale | Sessions | Tidemark, per s | PostgreSQL, per s | Ratio | Goal | Retried on Tidemark, worst run, % |
|---|---|---|---|---|---|---|
| 1 | 64 | 8,996 (6,247 to 10,216) | 709 (703 to 792) | 13 | None | 0.04 |
| 1 | 512 | 28,793 (17,279 to 28,971) | 435 (410 to 472) | 66 | 20: met | 0.37 |
| 10 | 64 | 12,620 (12,041 to 13,347) | 4,499 (4,451 to 4,503) | 2.8 | None | 0.01 |
| 10 | 512 | 28,702 (27,756 to 29,835) | 3,247 (3,226 to 3,480) | 8.8 | 3: met | 0.04 |

### The dispatch workload

```sh
dispatch() { compare --parts micro,dispatch --benchmarks update_uniform --rows 100000 --parcels 1000000 --input-rate 10000 --warmup 1 --repeats 1 "$@"; }
dispatch --sessions 512 --duration 3   # three times
dispatch --sessions 64 --duration 2    # three times
```

Each repetition starts new servers, and the microbenchmark is their only other warm-up, so the figures of each [shape](../docs/workload.md#dispatch) include JIT compilation.
PostgreSQL has plain views, and runs the guards, the settlements, `claim_sightings` and the mix at SERIALIZABLE. All runs verified.
**The host was busy:** the vCPUs waited for it for 4 to 37% of their CPU time, and most minima are from the first repetition, when the wait was longest.

With 512 sessions, where the goal for a write shape's p99 is 100 ms:

| Shape | Tidemark, per s | PostgreSQL, per s | Ratio | Goal | Tidemark's p99, ms | Its probe's p99, ms |
|---|---|---|---|---|---|---|
| `update_point` | 43,271 (18,930 to 55,576) | 16,437 (11,464 to 22,650) | 2.6 | 5: **missed** | 27 (25 to 85) | 42 (24 to 1,044) |
| `upsert` | 57,487 (26,614 to 64,715) | 11,573 (5,184 to 13,430) | 4.97 | 5: **missed** | 19 (17 to 42) | 20 (18 to 46) |
| `update_from_join` | 25,611 (15,286 to 26,366) | 4,873 (3,766 to 6,953) | 5.3 | 10: **missed** | 60 (46 to 101) | 41 (30 to 101) |
| `guard_subquery_sum` | 24,888 (23,678 to 27,005) | 6,003 (4,958 to 6,245) | 4.1 | 10: **missed** | 55 (50 to 65) | 19 (12 to 30) |
| `guard_not_exists` | 43,612 (32,600 to 47,669) | 8,412 (8,017 to 8,507) | 5.2 | 10: **missed** | 25 (22 to 32) | 22 (21 to 30) |
| `guard_join_sum` | 18,021 (15,765 to 19,255) | 1,453 (1,426 to 1,496) | 12.4 | 10: met | 89 (85 to 96) | 10 (9 to 29) |
| `guard_join_max` | 11,096 (10,674 to 12,198) | 1,157 (1,140 to 1,264) | 9.6 | 10: **missed** | **145 (145 to 192)** | 13 (9 to 14) |
| `guard_join_large` | 9,401 (9,245 to 9,584) | 234 (226 to 258) | 40.2 | 10: met | **153 (137 to 163)** | 7 (7 to 9) |
| `settle_balance` | 10,583 (10,479 to 11,619) | 1,215 (1,123 to 1,260) | 8.7 | 10: **missed** | **137 (127 to 143)** | 9 (8 to 12) |
| `settle_with_max` | 294 (204 to 324) | 909 (539 to 930) | 0.32 | 10: **missed** | **2,015 (1,868 to 2,769)** | 16 (16 to 42) |
| `claim_task` | 8,683 (5,707 to 8,973) | 552 (416 to 663) | 15.7 | 10: met | 96 (89 to 181) | 12 (10 to 46) |
| `claim_sightings` | 2,172 (2,136 to 2,880) | 1,453 (1,253 to 1,687) | 1.5 | 10: **missed** | **1,401 (1,302 to 1,466)** | 30 (28 to 63) |
| `read_sum_view` | 48,679 (16,501 to 52,069) | 295,062 (188,217 to 301,811) | 0.16 | 2: **missed** | 30 (26 to 80) | 26 (20 to 72) |
| `read_minmax_view` | 70,312 (24,181 to 78,235) | 223,978 (215,587 to 224,636) | 0.31 | 2: **missed** | 16 (15 to 77) | 14 (14 to 79) |
| `read_join_view` | 48,673 (23,113 to 57,258) | 61,874 (56,752 to 78,522) | 0.79 | 2: **missed** | 27 (24 to 53) | 20 (20 to 45) |
| Mix of all | 4,381 (3,813 to 4,486) | 1,285 (1,188 to 1,324) | 3.4 | 10: **missed** | 1,778 (1,753 to 2,015) | 23 (15 to 35) |

With 64 sessions:

| Shape | Tidemark, per s | PostgreSQL, per s | Ratio | Goal | Tidemark's p99, ms | Its probe's p99, ms |
|---|---|---|---|---|---|---|
| `update_point` | 11,939 (6,832 to 16,414) | 17,385 (11,457 to 20,908) | 0.69 | 2: **missed** | 11 (8 to 24) | 11 (8 to 24) |
| `upsert` | 16,098 (9,522 to 21,421) | 15,813 (9,867 to 20,559) | 1.02 | 2: **missed** | 7 (5 to 14) | 8 (5 to 15) |
| `update_from_join` | 10,488 (9,967 to 12,338) | 15,519 (12,435 to 19,171) | 0.68 | 2: **missed** | 12 (11 to 12) | 10 (9 to 40) |
| `guard_subquery_sum` | 12,329 (9,653 to 14,177) | 7,861 (5,614 to 8,838) | 1.6 | 2: **missed** | 10 (8 to 12) | 8 (6 to 10) |
| `guard_not_exists` | 15,871 (13,612 to 17,454) | 12,041 (9,874 to 13,561) | 1.3 | 2: **missed** | 7 (6 to 8) | 6 (5 to 7) |
| `guard_join_sum` | 11,927 (10,375 to 13,338) | 2,461 (2,376 to 2,485) | 4.8 | 2: met | 10 (9 to 11) | 8 (7 to 9) |
| `guard_join_max` | 10,603 (9,260 to 11,337) | 1,683 (1,678 to 1,689) | 6.3 | 2: met | 11 (10 to 13) | 8 (8 to 10) |
| `guard_join_large` | 10,573 (9,572 to 10,758) | 295 (293 to 301) | 35.8 | 2: met | 10 (10 to 11) | 8 (8 to 8) |
| `settle_balance` | 8,781 (7,056 to 10,589) | 442 (326 to 494) | 19.9 | 2: met | 13 (10 to 18) | 9 (7 to 15) |
| `settle_with_max` | 6,333 (5,379 to 6,806) | 391 (361 to 423) | 16.2 | 2: met | 20 (19 to 25) | 12 (9 to 16) |
| `claim_task` | 6,633 (4,345 to 7,911) | 2,419 (2,283 to 2,504) | 2.7 | 2: met | 24 (22 to 40) | 11 (10 to 27) |
| `claim_sightings` | 2,906 (2,490 to 3,312) | 104 (97 to 108) | 27.9 | 2: met | 111 (101 to 115) | 22 (15 to 22) |
| `read_sum_view` | 11,226 (7,460 to 18,028) | 88,195 (81,776 to 95,516) | 0.13 | 2: **missed** | 17 (9 to 24) | 18 (11 to 25) |
| `read_minmax_view` | 17,391 (13,231 to 23,491) | 172,227 (157,447 to 183,024) | 0.10 | 2: **missed** | 9 (7 to 12) | 10 (8 to 13) |
| `read_join_view` | 17,919 (11,972 to 21,792) | 63,482 (60,584 to 68,618) | 0.28 | 2: **missed** | 9 (7 to 13) | 9 (7 to 14) |
| Mix of all | 7,710 (6,293 to 8,388) | 706 (702 to 740) | 10.9 | None | 27 (26 to 33) | 16 (13 to 20) |

- **In 0.3.0, `settle_with_max` collapses at 512 sessions**, to a twentieth of its rate at 64, and the mix contains it. [Release 0.4.0](#release-040) does not.
- The guards on join views and the settlements are limited by [the sequencer's thread](fold-scheduling.md), which evaluates the statement again for each conflict.
  Those statements queue behind conflict-free commits, which raises their p99. `guard_join_large` has 0.52 of the rate of `guard_join_sum` at 512 sessions; the goal of 0.5 is met.
- The subquery guards and `update_from_join` [saturate the machine](claims.md#what-is-left), because an index read seeks in all 12 partitions. `claim_sightings` reads and evaluates a whole group, and again after a conflict.
- A [view read](shared-view-reads.md) needs a timestamp from the leader and the latest changes of its inputs, while PostgreSQL reads on its primary alone.
  At 64 sessions, latency limits these reads and the cheap writes: `update_point` takes about 5 ms.
- The writers of inputs were offered 10,000 writes/s, and reached at least 9,200 on Tidemark. **On PostgreSQL at 512 sessions they completed none beside the view reads**, so those
  three ratios compare unequal loads. They reached 600 to 1,500 beside its other shapes, and at least 4,700 at 64 sessions.
- The probe updates another table. Its goal of 20 ms applies at half of a shape's highest rate, which these runs did not measure.

### Large writes

[`compare --parts large`](../docs/workload.md#large-and-logins), with 2 million rows and `--overlapping 4`. The ingest is 40,000 rows/s, beside 1,000 small `INSERT ... SELECT`s per second.
The comparison reached its time limit, so the cells list Tidemark's second and third runs and PostgreSQL's first two. **Tidemark's first run, on cold JVMs, is not among them.**

| Statement | Tidemark, s | PostgreSQL, s | Goal |
|---|---|---|---|
| `INSERT ... SELECT` of a join into 500,000 groups | 1.40, 1.42 | 2.45, 2.33 | Twice as fast: **missed**, at 1.7 |
| The same under ingest | 2.43, 2.19 | 2.57, 2.82 | 1.5 times its idle time: **missed**, at 1.5 to 1.7 |
| Into 5,000 groups | 0.65, 0.65 | 0.57, 0.51 | Twice as fast: **missed**, at 0.8 |
| The same under ingest | 0.88, 0.80 | 0.57, 0.58 | 1.5 times its idle time: met |
| Four overlapping UPDATEs in sequence | 2.36, 2.22 | 6.59, 4.61 | None |
| The same at once | 2.04, 2.18 | 8.18, 6.33 | 1.5 times their serial time: met |

On new clusters without PostgreSQL, the first execution into 500,000 groups took 2.5 to 3.0 s, and 4.4 to 4.8 s under ingest. One run with 10 million rows took 7.3 s, and 10.5 s under ingest.
The join runs on the gateway, and one thread outputs the groups and catches up; [the journal](large-join-writes.md) has the details.

### Microbenchmarks

```sh
compare --parts micro --benchmarks update_uniform,point_read --rows 1000000 --sessions 1024,32 --warmup 1 --duration 3 --repeats 1   # three times
```

Prepared statements through JDBC at READ COMMITTED, on new servers and the same busy host as `dispatch`. Each server runs its best session count twice, and the second run counts. All runs verified.

| Work | Sessions | Tidemark, per s | PostgreSQL, per s | Ratio | Goal |
|---|---|---|---|---|---|
| Point UPDATE, uniform keys | 1,024 | 70,980 (54,176 to 80,134) | 21,045 (18,618 to 22,416) | 3.4 | 2: met |
|  | 32 | 9,950 (9,320 to 10,424) | 14,861 (12,903 to 15,755) | 0.67 | None |
| Point reads | 1,024 and 32, the best of each | 149,650 (106,822 to 151,467) | 394,950 (286,510 to 398,352) | 0.38 | 1.5: **missed** |
|  | 1,024 | 149,650 (106,822 to 151,467) | 302,604 (288,644 to 336,997) | 0.49 | None |
|  | 32 | 29,715 (24,382 to 29,763) | 394,950 (286,510 to 398,352) | 0.08 | None |

**Tidemark needs many sessions for its rates**, because each statement has a higher latency. A point read also asks the leader for its timestamp, which makes it strictly
serializable across nodes; PostgreSQL's reads all go to its primary.

[baseline.md](baseline.md#microbenchmarks-on-release-020) has the other microbenchmarks and clients, on release 0.2.0. **There, Tidemark's rates for these two were about twice as high**, on another host and in a longer
series of runs. This comparison does not show how much of that difference is due to the code.
