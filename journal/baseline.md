# The baseline, and the gains against it

The baseline is commit 9280d5d, tagged `baseline`. It was first verified at scale 1 on 9 separate machines with TLS and a
3 ms network, with a steady correction p50 of about 18 ms and p99 of about 50 ms, and a sweep of 4,997,912 rows in 5.82 s.

The figures below are from the 32-vCPU virtual machine of [docs/performance.md](../docs/performance.md), which has the
current commands.

## Release 0.3.0

The manual's `dispatch` tables and microbenchmarks were measured at e5beb4e, "Run a join that calls pg_sleep on one thread", against PostgreSQL 18.6. The vCPUs waited for the host for 37%, 11% and 4% of
their CPU time in the runs at 512 sessions, and for 23%, 9% and 4% in the others. These runs did not alternate with those of af8bdac, and the generator has changed since.
TPC-B and [the earlier `dispatch` table](#dispatch-at-af8bdac) were measured at af8bdac. The vCPUs waited for the host for at most 1.1% of their CPU time.
`freight` was measured at e4cd473, against release 0.2.0 at b4e78fc. There the wait was 1.0%, 0.2% and 0.1% in the runs of 0.3.0, and 1.6%, 0.5% and 0.1% in those of 0.2.0.
Whole runs, with the start and the checks, took 1,426 to 1,541 CPU seconds against 1,397 to 1,548.
The failover figures of release 0.2.0 were measured at abd1ff8.

## dispatch, at af8bdac

```sh
compare --parts micro,dispatch --benchmarks update_uniform --rows 100000 --sessions 512 \
  --parcels 1000000 --input-rate 10000 --warmup 1 --duration 3 --repeats 1   # three times
```

Each [shape](../docs/workload.md#dispatch) runs for 3 s on 512 sessions. Each repetition starts new servers, and the microbenchmark is their only other warm-up, so
the figures include JIT compilation. PostgreSQL has plain views, and runs the guards, the settlements, `claim_sightings` and the mix at SERIALIZABLE. All runs verified.

| Shape | Tidemark, per s | PostgreSQL, per s | Ratio | Goal | Tidemark's p99, ms | Its probe's p99, ms |
|---|---|---|---|---|---|---|
| `update_point` | 72,700 (68,898 to 73,522) | 24,599 (23,123 to 26,586) | 3.0 | 5: **missed** | 17 (17 to 18) | 12 (12 to 19) |
| `upsert` | 85,196 (81,566 to 88,251) | 15,944 (15,734 to 17,429) | 5.3 | 5: met | 10 (10 to 12) | 10 (10 to 14) |
| `update_from_join` | 32,524 (31,535 to 32,760) | 4,269 (4,124 to 7,240) | 7.6 | 10: **missed** | 28 (28 to 28) | 22 (20 to 22) |
| `guard_subquery_sum` | 29,118 (28,957 to 30,024) | 7,812 (7,087 to 7,858) | 3.7 | 10: **missed** | 31 (30 to 33) | 27 (24 to 27) |
| `guard_not_exists` | 29,054 (27,322 to 29,070) | 11,684 (10,920 to 11,934) | 2.5 | 10: **missed** | 38 (36 to 42) | 26 (22 to 50) |
| `guard_join_sum` | 20,545 (19,922 to 22,447) | 2,362 (2,330 to 2,377) | 8.7 | 10: **missed** | 37 (37 to 39) | 36 (35 to 41) |
| `guard_join_max` | 14,350 (13,445 to 14,640) | 1,861 (1,611 to 1,865) | 7.7 | 10: **missed** | 55 (54 to 59) | 102 (72 to 154) |
| `guard_join_large` | 7,369 (6,952 to 7,371) | 357 (316 to 387) | 20.6 | 10: met | **106 (104 to 112)** | 1,655 (1,638 to 1,778) |
| `settle_balance` | 16,140 (15,661 to 16,691) | 1,231 (1,188 to 1,382) | 13.1 | 10: met | 64 (60 to 64) | 57 (49 to 57) |
| `settle_with_max` | 6,599 (5,625 to 6,620) | 1,054 (947 to 1,064) | 6.3 | 10: **missed** | **146 (132 to 188)** | 1,647 (1,630 to 2,114) |
| `claim_task` | 7,324 (6,783 to 7,400) | 841 (809 to 884) | 8.7 | 10: **missed** | **261 (246 to 268)** | 51 (49 to 64) |
| `claim_sightings` | 2,068 (1,847 to 2,153) | 1,778 (1,556 to 2,556) | 1.2 | 10: **missed** | **1,638 (1,597 to 1,737)** | 48 (48 to 51) |
| `read_sum_view` | 57,277 (55,572 to 59,064) | 68,353 (58,208 to 81,331) | 0.84 | 2: **missed** | 21 (19 to 22) | 16 (14 to 17) |
| `read_minmax_view` | 17,787 (16,503 to 18,111) | 111,283 (91,282 to 122,179) | 0.16 | 2: **missed** | 63 (59 to 67) | 40 (38 to 44) |
| `read_join_view` | 44,427 (41,988 to 44,942) | 51,847 (47,105 to 53,988) | 0.86 | 2: **missed** | 37 (36 to 39) | 9 (8 to 11) |
| Mix of all | 10,264 (9,960 to 10,278) | 1,574 (1,553 to 1,700) | 6.5 | 10: **missed** | 1,016 (934 to 1,212) | 358 (236 to 504) |

- The goal for a write shape's p99 is 100 ms. `guard_join_large` has **0.36** of the rate of `guard_join_sum`; the goal is 0.5.
- **A saturating shape slows unrelated statements.** The probe updates another table, and waits about 1.6 s beside `guard_join_large` and `settle_with_max`.
  Its goal of 20 ms applies at half of a shape's highest rate, which was not measured.
- The writers of inputs were offered 10,000 writes/s. Beside the view reads they reached that on Tidemark, and 6,000 to 9,100 on PostgreSQL, whose views are plain.
  On Tidemark they reached **3,100 to 3,600** beside `settle_with_max`, and 6,900 to 9,900 beside `settle_balance`,
  `claim_sightings` and the mix; on PostgreSQL, 1,100 to 1,900 beside these four.
- The goals at 64 sessions and for large statements were not measured against PostgreSQL.

## Microbenchmarks, on release 0.2.0

Measured at abd1ff8. Each run takes 3 s on 2 million rows, at READ COMMITTED. Statements are prepared unless noted, and each server uses
the best of 32, 256 and 1,024 sessions. Builds and tests used up to three of the 32 vCPUs during parts of the measurement.

```sh
compare --parts micro --rows 2000000 --warmup 1 --duration 3 --clients jdbc_prepared,jdbc_literal,pgbench_prepared,pgbench_literal
```

| Work, per second | Client | Sessions | Tidemark | PostgreSQL | Ratio | Goal |
|---|---|---|---|---|---|---|
| Point UPDATE, uniform keys | JDBC | 1,024 and 1,024 | 170,207 (154,422 to 180,010) | 33,253 (29,068 to 35,628) | 5.12 | 2: met |
|  | JDBC, literals | 1,024 and 1,024 | 128,121 (126,648 to 141,291) | 28,622 (27,168 to 29,600) | 4.48 | 2: met |
|  | pgbench | 1,024 and 1,024 | 163,848 (155,083 to 179,482) | 35,585 (34,279 to 35,920) | 4.6 | 2: met |
|  | pgbench, literals | 1,024 and 256 | 156,143 (151,367 to 160,174) | 29,838 (28,237 to 32,144) | 5.23 | 2: met |
| Point UPDATE, Zipf | JDBC | 1,024 and 32 | 115,978 (105,100 to 126,068) | 7,941 (7,658 to 9,149) | 14.6 | 10: met |
|  | JDBC, literals | 1,024 and 32 | 147,760 (126,791 to 149,050) | 9,780 (9,454 to 11,137) | 15.1 | 10: met |
|  | pgbench | 1,024 and 1,024 | 172,093 (148,310 to 190,807) | 11,378 (10,603 to 11,394) | 15.1 | 10: met |
|  | pgbench, literals | 1,024 and 1,024 | 160,860 (150,928 to 161,347) | 11,943 (11,076 to 12,210) | 13.5 | 10: met |
| One hot row | JDBC | 1,024 and 1,024 | 135,124 (131,104 to 138,453) | 815 (687 to 936) | 166 | 100: met |
| Blind pipelines of 35 INSERTs | JDBC | 1,024 and 32 | 25,614 (24,875 to 27,520) | 5,679 (4,916 to 7,395) | 4.51 | 2: met |
| Atomic batches of 35 UPDATEs | JDBC | 1,024 and 32 | 22,083 (21,548 to 23,576) | 7,933 (7,267 to 9,830) | 2.78 | 2: met |
| Default-mode pipelines of 50 UPDATEs | JDBC | 1,024 and 32 | 13,165 (12,512 to 13,708) | 6,126 (5,728 to 6,138) | 2.15 | None |
| Ingest with a maintained aggregate, rows | JDBC | 32 and 32 | 1,497,300 (1,335,000 to 1,735,000) | 325,700 (302,000 to 358,000) | 4.6 | 2: met |
| Point reads | JDBC | 1,024 and 256 | 285,168 (254,802 to 306,841) | 316,928 (296,280 to 355,365) | 0.9 | 1.5: **missed** |
|  | JDBC, literals | 1,024 and 256 | 242,501 (219,243 to 246,296) | 186,065 (185,665 to 186,313) | 1.3 | 1.5: **missed** |
|  | pgbench | 1,024 and 1,024 | 317,974 (301,691 to 321,151) | 304,890 (299,207 to 306,238) | 1.04 | 1.5: **missed** |
|  | pgbench, literals | 1,024 and 1,024 | 297,853 (289,322 to 304,173) | 212,167 (203,047 to 213,664) | 1.4 | 1.5: **missed** |

**Tidemark needs many sessions for these rates**, because each statement has a higher latency. With 32 sessions it served 19,900
uniform UPDATEs/s against PostgreSQL's 24,000 (one run each). A point read also asks the leader for its timestamp, which makes it strictly
serializable across nodes; PostgreSQL's reads all go to its primary.

A default-mode pipeline is 50 transactions on Tidemark and one on PostgreSQL. It takes one replication round and not 50: 32 sessions
completed 5,900 pipelines per second.

## The sweep and the highest rate against PostgreSQL, at abd1ff8

`workload compare --nodes 3` with `--parts sweep` and with `--parts rate --scale 0.1 --warmup 2 --duration 4`; medians and ranges of three runs.

The sweep deletes 1.65 of 3.3 million holds against 60 hold writers, with the same indexes, no views and no other load. The rate is
that of corrections, with the rest of `freight` in proportion, on the tables of scale 0.1; the search has a precision of 20%.

| `freight` | Tidemark | PostgreSQL | Ratio | Goal |
|---|---|---|---|---|
| Hold writers' p99 during a sweep, ms | 11.5 (10.1 to 15.7) | 905 (795 to 999) | 0.013 | 0.1: met |
| Sweep duration, s | 0.47 (0.45 to 0.69) | 0.96 (0.87 to 1.08) | 0.48 | 0.5: met, with no margin |
| Highest rate with a correction p99 of 20 ms, per second | 14,270 (12,000 to 14,270) | 1,261 (1,261 to 3,000) | 11 | 10: met by the medians only |

Each step of that search lasts 4 s, so one short stall fails it. That ended two of PostgreSQL's searches early; against its best, the ratio is 4.8.

## freight in three consecutive runs, at abd1ff8

After each of three restarts: `--warmup 30 --duration 20` with the first sweep; `--warmup 5 --duration 10 --sweeps 0 --reads-per-correction 10`; and a third
command, `--warmup 8 --duration 8 --after-sweep 36`, with the second sweep. The targets are those of release 0.2.0.

| Request | Phase | p50 | p99 | Maximum | Target |
|---|---|---|---|---|---|
| Correction | Steady | 2.8, 3.2, 3.2 | 8.6, 10.1, 11.1 | 33, 19, 24 | p99 10: **met once in three** |
| | Steady, in the third command | 3.0, 3.4, 3.2 | 9.7, 12.0, 9.8 | 18, 20, 20 | p99 10: **met twice in three** |
| | Steady, 10 reads per correction | 6.6, 8.6, 7.4 | 20, 23, 20 | 46, 42, 36 | p99 10: **missed** |
| | First sweep | 9.6, 7.3, 7.1 | 35, 36, 24 | 103, 124, 72 | p99 20: **missed**; maximum 250: met |
| | The 5 s after it | 3.1, 3.5, 3.3 | 20, 34, 18 | 66, 81, 55 | p99 20: **met twice in three**; maximum: met |
| | Second sweep | 6.2, 7.1, 7.2 | 16.6, 19.8, 22.4 | 27, 42, 47 | p99 20: **met twice in three**; maximum: met |
| Hold writer | First sweep | 237, 7.8, 7.9 | 561, 103, 59 | 598, 203, 99 | p99 20: **missed**; maximum: **met twice in three** |
| | The 5 s after it | 2.7, 3.1, 2.9 | 75, 299, 71 | 113, 348, 104 | p99 20: **missed**; maximum: **met twice in three** |
| | Second sweep | 6.5, 8.0, 8.4 | 23, 36, 42 | 43, 54, 66 | p99 20: **missed**; maximum: met |
| Read by key | Steady | 1.4, 1.5, 1.5 | 6.4, 6.9, 7.6 | 26, 17, 22 | None |
| | Steady, 10 reads per correction | 5.6, 9.2, 6.3 | 24, 194, 19 | 48, 219, 38 | None |
| Read of a view | Steady | 1.9, 2.0, 2.1 | 7.2, 7.8, 8.8 | 27, 15, 20 | None |

The first sweep took 3.7, 3.4 and 3.3 s, and the second 2.7, 3.2 and 3.2 s. The peak resident memory of all nodes was 44.7, 45.6 and 46.9 GiB.

## freight, at abd1ff8

Three runs of each commit, alternately, with the same generator and a restart before each. All verified. Latencies are in ms.

| Measure | Baseline | abd1ff8 |
|---|---|---|
| Corrections, steady, p50 | 27, 17, 26 | 2.8, 3.2, 3.2 |
| Corrections, steady, p99 | 103, 124, 141 | 8.6, 10.1, 11.1 |
| Corrections during the sweep, p99 | 223, 404, 157 | 35, 36, 24 |
| The same, maximum | 786, 532, 412 | 103, 124, 72 |
| Corrections in the 5 s after it, p99 | 999, 95, 174 | 20, 34, 18 |
| Hold writers during the sweep, p99 | 23,069, 9,175, 17,302 | 561, 103, 59 |
| Sweep, s | 10.6, 6.6, 7.3 | 3.7, 3.4, 3.3 |
| Busy vCPUs, steady | 23.1, 26.5, 25.8 | 16.2, 16.7, 17.4 |
| Peak resident memory, GiB | 40.1, 40.5, 44.1 | 37.0, 37.9, 39.0 |
| Data directories, GiB | 24, 22, 22 | 17, 18, 20 |

The baseline's first run lost 3 vCPUs to steal. Its steady figures are about twice those of the single run below, which followed a load and
not a restart. The URL of that earlier run also named three ports without a gateway, so 44% of its sessions went to one gateway.

## freight, at 34b4c8c

Scale 1 on nine nodes. One run of each commit, one after the other on the same machine, each after a new load. Both verified.
Latencies are p50 / p99 / maximum, in ms.

| Measure | Baseline | 34b4c8c |
|---|---|---|
| Corrections, steady state | 12.0 / 53 / 104 | 5.1 / 39 / 80 |
| Corrections during the sweep | 63 / 264 / 651 | 13 / 69 / 317 |
| Corrections in the 5 s after it | 74 / 340 / 590 | 24 / 157 / 235 |
| Hold writers during the sweep | 16,581 / 20,972 / 21,234 | 1,090 / 5,505 / 5,603 |
| Sweep | 4,998,176 rows in 8.02 s | 4,995,722 rows in 5.53 s |
| Load of 70 million rows | 129 s | 80 s |
| Peak resident memory of all nodes | 44.4 GiB | 45.4 GiB |
| Data directories | 19 GiB | 23 GiB |

Single runs give no range, so the gains are not established. The baseline's vCPUs also waited longer for the host: for 2.4%
of their CPU time, against 0.1%. Memory and disk use got worse.

## Microbenchmarks, at ab8c4db

Three nodes, JDBC with prepared statements, 1,024 sessions, 2 million rows. Requests per second: the median and the range
of three runs of 3 s on a warm cluster.

| Work | Baseline | ab8c4db | Ratio of medians |
|---|---|---|---|
| Point UPDATE, uniform keys | 65,808 (59,023 to 69,322) | 83,163 (82,078 to 84,393) | 1.26 |
| Point UPDATE, Zipf | 58,743 (52,679 to 65,237) | 84,556 (84,085 to 86,982) | 1.44 |
| Point reads | 148,077 (90,115 to 151,199) | 163,142 (154,255 to 166,178) | 1.10 |

These ratios probably overstate the gain. The commits ran one after the other instead of alternately, and the baseline's
vCPUs waited for the host for 8% of their CPU time, against 1%. The baseline also ran an ingest between its repeats, at
323,000 rows/s (182,000 to 419,000). The later commit's ingest figure is for 256 sessions, so the two are not comparable.

## `freight` on one machine, at e4cd473 and after

The manual's figures are of the commit "Run a join that calls pg_sleep on one thread". The host withheld 3, 7 and 4 s of CPU time in its runs, and 15, 32 and 4 s in those of 0.2.0.
Both releases were about twice as slow as in the earlier runs below, and we did not find out why. The runs followed the load at once, and the disk took 140 to 240 MB/s of merges in one of them.
The earlier runs, each release under its own generator:

| Measure | 0.3.0 | 0.2.0 | Goal |
|---|---|---|---|
| Correction, steady, p50 | 3.8, 3.8, 3.8 | 3.8, 3.8, 3.4 | None |
| Correction, steady, p99 | 11.7, 12.5, 13.6 | 12.0, 11.2, 10.8 | 5: **missed** |
| Correction during the sweep, p99 | 35, 34, 30 | 33, 81, 34 | 10: **missed** |
| Correction in the 5 s after it, p99 | 34, 25, 18 | 37, 49, 35 | 10: **missed** |
| Longest correction during and after the sweep | 109, 108, 101 | 126, 134, 113 | 250: met |
| Hold writer during the sweep, p99 | 819, 118, 70 | 881, 2,572, 97 | 20: **missed** |
| Hold writer in the 5 s after it, p99 | 1,253, 348, 105 | 926, 2,392, 238 | 20: **missed** |
| Read by key, steady, p50 | 2.2, 2.0, 1.8 | 2.1, 1.8, 1.6 | None |
| Read by key, steady, p99 | 10.2, 10.1, 9.5 | 9.3, 7.8, 7.3 | None |
| Sweep of 5 million rows, s | 4.4, 3.9, 3.4 | 4.3, 4.9, 3.8 | 2.5: **missed** |

## Failover, on release 0.2.0

Two nodes were killed after the sweep of a run with `--warmup 8 --duration 8 --after-sweep 36`. All three runs verified.

| Measure | Result, s |
|---|---|
| Longest correction after a SIGKILL of the leader | 0.85, 0.83, 0.77 |
| Correction p99 in the second after a SIGKILL of a gateway and worker | 0.41, 0.42, 0.37 |

![Correction p99 per second: 7 to 16 ms in steady state, up to 25 ms around the sweep, 795 ms for the second after the leader is killed and 420 ms after a worker is](sweep-latency.svg)
