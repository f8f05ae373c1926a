# The baseline, and the gains against it

The baseline is commit 9280d5d, tagged `baseline`. It was first verified at scale 1 on 9 separate machines with TLS and a
3 ms network, with a steady correction p50 of about 18 ms and p99 of about 50 ms, and a sweep of 4,997,912 rows in 5.82 s.

The figures below are from the 32-vCPU virtual machine of [docs/performance.md](../docs/performance.md), which has the
current commands.

## Release 0.3.0

The comparison with PostgreSQL (TPC-B and `dispatch`) was measured at af8bdac. The vCPUs waited for the host for at most 1.1% of their CPU time.
`freight` was measured at e4cd473, against release 0.2.0 at b4e78fc. There the wait was 1.0%, 0.2% and 0.1% in the runs of 0.3.0, and 1.6%, 0.5% and 0.1% in those of 0.2.0.
Whole runs, with the start and the checks, took 1,426 to 1,541 CPU seconds against 1,397 to 1,548.
The microbenchmarks and the failover figures that the manual labels as release 0.2.0 were measured at abd1ff8.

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
