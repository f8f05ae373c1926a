# Background work and the latency after a sweep

## Problem

[Range deletions](range-deletions.md) made the sweep five times faster, and the seconds after it worse. `freight` at test scale on nine nodes and 32 idle
vCPUs, three alternating runs with one sweep each, steal 0.03 to 0.5 cores:

| p99, ms | 0.4.0 (f57e06cf) | With range deletions (29c0bd26) |
|---|---|---|
| Correction, steady | 14.9, 7.9, 7.6 | 11.9, 8.8, 6.7 |
| Read by key | 8.7, 6.5, 6.4 | 5.2, 4.6, 4.2 |
| Correction in the sweep | 50, 44, 54 | 33, 24, 30 |
| Correction after it | 24, 16, 17 | **73, 67, 47** |
| Hold writers in the sweep | 146, 163, 80 | 115, 116, 79 |
| Hold writers after it | 129, 65, 59 | **242, 235, 156** |
| Sweep, s | 4.1, 4.0, 3.6 | 0.51, 0.85, 0.89 |

The goals are 10 ms for corrections and 20 ms for hold writers.

## Causes

Each second's latencies were joined with the CPU time of each thread (`/proc/PID/task/TID/schedstat`), the disk's counters and the kernel stacks of
blocked threads. Flight Recorder listed the deoptimizations. These runs had the rates and the holds of test scale, and 6 million shipments and events.

| Cause | Evidence |
|---|---|
| **The generator's collector** made the stalls of 200 to 580 ms | Each fell on one of its first two cycles, with 1 to 2 more CPU seconds in its process. With a fixed and pre-touched heap, none of four runs had one. The p99 after a sweep of the unchanged server fell from 64 to 36 ms (one run each) |
| **Background work took 4 to 7 cores** beside a load of 19 to 20 | The pass had 2.2 cores for 5 s, the check of the row count up to 4, and the merges after a reload of the holds 3. The pacer estimated time from bytes, and covered neither flushes nor the pass's sorts |
| **Page faults lifted the limits** | Four faults in 100 ms moved all reads to a pool, where they did not count as foreground load. The pass then took 4 cores instead of 2. Seen only on a busy machine |
| **Every replica wrote a checkpoint at once**, right after the commit | 350 to 570 MB/s for two seconds after a reload, to the disk that the logs share |
| **The first sweep of a process deoptimizes its hot paths** | Within 100 ms: `Memtable.put`, `Snapshot.get`, `Keyspace.createMask`, `CommitRound` and about 25 others, nearly all for a branch that was never taken. The compilers then use 3 cores, and that second has a p99 of 35 ms |
| **The hold writers are load**, and nothing else | They double the commits, and take 2 to 3 cores. Once compiled, a second with them and without background work has a p99 of 9 to 10 ms, against a steady 9. The 13 to 18 ms of earlier runs included their cold code, and the generator's count of 5 million rows just before they start |

Wrong guess: the file system is mounted with `discard`, so I suspected the deletion of large runs. Unlinking 512 MB delayed a concurrent `fdatasync` by 5 ms at most, and
no thread of a log was ever seen blocked for 30 ms.

## Design

`BackgroundThrottle` has one rule: under foreground load, all work that no statement waits for shares a thirty-second of the worker's processors. A task pauses
between the blocks of the runs that it reads or writes, so no task has to pass a pacer along or estimate its cost.

| Question | Choice | Rejected |
|---|---|---|
| What is charged | Elapsed time, so a busy processor or disk slows the work further | Bytes, which were wrong by a factor of two or more; CPU time, which ignores the disk |
| Falling behind | The share doubles with each excess layer, and grows by a factor of two in 30 s of continuous use | Lifting the limit at 12 layers, which turns a backlog into a burst. Layers alone, because a peak load would then always read 12 layers instead of 6 |
| Slice | 1 ms | 0.5 ms, at which parking took 4 to 18% of a task's time |
| Deoptimizations | Left | `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`. The first second had 23 ms instead of 35, and the compilers half the work, but the apply threads needed 15% more CPU time always (one run) |

One run each with two sweeps and 8 s after each, all with the generator's heap fixed. The second sweep follows a reload of 5 million holds.

| p99, ms | Steal | Steady | In a sweep; after it | Hold writers in it; after it |
|---|---|---|---|---|
| 29c0bd26 | 1.08 | 18.4 | 30; 36 | 73; 283 |
| The throttle, with slices of 0.5 ms | 0.10 | 9.0 | 31; 18 | 58; 27 |
| That, without speculation on untaken branches | 0.02 | 9.2 | 25; 16 | 42; 16 |

The first row's steal overstates the gain. In a further pair with the generator's default heap, the throttled run had the steal (0.96 against 0.25), and 29 and 86 ms after a sweep against 64 and 471.

## Less background work

Merges of a keyspace with 100 flushes, in `CompactionPolicyTest`. The figure is the bytes that merges read, divided by those flushed.

| Change | Before | After | Most layers, before and after |
|---|---|---|---|
| Layers whose keys ascend count a third | 3.3 | 2.5 | 6; 11 |
| A layer that is mostly retained versions waits until they expire, as in every aggregate of a view | 2.9 | 0.09 | 3; 9 |

A purge now waits until three quarters of its input are deleted, instead of half, which by arithmetic rewrites a third as much. A layer of several disjoint runs would
avoid rewriting ascending keys altogether. It needs a new manifest format and a rule for runs that overlap at their ends, and was not built.

Two smaller changes were **not measured by themselves**. `MergeCursor` skips shadowed keys without copying each entry, and a memtable keeps its records in chunks
of 128 KiB, because doubling one array allocated 84 MB/s on the apply threads of six workers.

`WorkerBenchmark` with all of these, alternating on four busy cores, in µs of process CPU time. Steal was not recorded.

| | 29c0bd26 | e928cac9 |
|---|---|---|
| Apply, per row | 1.63, 1.84, 1.76 | 1.48, 1.42, 1.49 |
| Flush, per row | 1.05, 1.00, 1.12 | 1.12, 1.01, 0.96 |
| Merges, per row | 1.06, 0.97, 1.09 | 0.26, 0.26, 0.22 |
| Read by key | 4.6, 4.0, 3.6 | 3.4, 4.4, 4.6 |
| Index value with 20 rows | 80, 77, 63 | 73, 84, 83 |
| One prefix of an aggregate | 45, 69, 53 | 71, 64, 58 |

A row costs a quarter less. The benchmark has only 15 flushes and ends with merges that are not yet due, so it overstates the lasting gain of the merges. The ranges of the reads overlap, but the
medians of the last three rows are 8 to 20% higher, which more layers could explain.

## Results

Nine nodes on 32 idle vCPUs, with the rates and the holds of test scale but 6 million shipments and events. The builds alternated under one generator, after 30 s of warm-up, with 12 s
after each statement. All runs verified, and steal was at most 0.07 cores. "After" is 3464aa23, which **also has unrelated changes to reads and writes**.

| p99, ms | Before: 29c0bd26, one sweep in each of three runs | After: one sweep | After: five sweeps | Goal |
|---|---|---|---|---|
| Correction, steady | 12.3, 7.6, 12.5 | 6.7 | 9.9 | 5 |
| Correction in a sweep | 38, 60, 29 | 33 | 22 | 10: **missed** |
| Correction after it | 39, 40, 24 | 11.1 | 12.8 | 10: **missed** |
| Hold writers in a sweep | 94, 190, 79 | 58 | 38 | 20: **missed** |
| Hold writers after it | 217, 250, 104 | 17 | 13 | 20 |
| Sweep, s | 0.47, 0.48, 0.44 | 0.48 | 0.43 to 1.06 | 1.5 |

The worst second of each of the five sweeps had 36, 12, 19, 10 and 19 ms for corrections, and 87, 18, 27, 17 and 25 ms for hold writers. So the first sweep's deoptimizations set the figure
within a sweep. The floor is the 8 to 10 ms of the load with its hold writers, which leaves no room for a goal of 10. The pass of a single sweep ended after 12 s. In the series, the
reloads and purges kept background work running throughout, at 2 to 5 cores, and the run ended before it did.

| Other statements on the same rows, one run each | Seconds | Correction p99 in it; after it | Hold writers |
|---|---|---|---|
| With `reason <> 'legal'`, the first sweep of its processes | 1.04 | 23; 11 | 54; 22 |
| UPDATE, at the earlier minimum rate | 10.5 | 45; 129 | 844; 340 |
| UPDATE, with its bytes counted three times | 9.7 | 23; 91 | 51; 467 |

The steady p99 was 8.4 to 9.0 ms, so **both miss twice that**. The UPDATE did not get slower, because it no longer saturates the machine.

## Data larger than the page cache

One node on four cores, in a memory cgroup, with 3.0 GB of runs: 18 million shipments and events, and 4 million holds. `freight` ran at a tenth of the rates of test scale, once with each limit, and both verified.
Other jobs shared the cores and wrote 100 to 700 MB/s to the same disk, more of it during the limited run, so **the differences are upper bounds**. Steal was 0.02.

| p50 / p99, ms | All data cached | 0.55 GB of page cache |
|---|---|---|
| Correction, steady | 1.5 / 7.7 | 2.6 / 66 |
| Read by key, steady | 0.4 / 3.5 | 1.0 / 11 |
| Sweep of 2 million rows, s; correction after it | 1.3; 2.3 / 17 | 1.3; 2.9 / 23 |
| UPDATE of those rows, s; correction in it | 6.7; 5.5 / 53 | 12.8; 27 / 455 |
| Hold writers' p99 in the UPDATE | 187 | 3,686 |

The steady load and the sweep kept their rates. A major fault read 4 to 7 KB in the steady phase, so read-ahead does not evict the working set. With 0.85 GB for 2.4 GB, the steady p99 had been 20 ms.
Beside the UPDATE the hold writers fell behind: the log's thread was blocked in the kernel's write-back throttling (`wbt_wait`), and look-ups in page faults and reclaim. That needs an idle disk to be
separated from the other jobs, and **nothing was changed for it**. The look-up pool has one thread for each core, which also bounds the concurrent reads from the disk. That limit was not reached here.

## Open

[Later work](first-sweep.md) traced the first two items, and found other causes for both.

- **The commit of a large UPDATE stalls the frontier**, for about 250 ms in both runs above. On one node with 2 million rows it was 68 ms, of which the apply thread waited 47 for the sorts of the
  last catch-up's chunks: 16 to 35 ms for each partition. `Stage.prepareCommit` leaves up to 1 MiB to the commit. I have not shown that this is all of the longer stall.
  A commit could keep those few chunks as a small run on the heap, or the stage could prepare once more.
- **The first sweep deoptimizes.** A training run for the JDK's ahead-of-time cache that includes a large sweep under load might record those branches. It was not tried.
- **A backlog still raises the share too quickly.** After the third sweep, background work took 11 cores for 2 s, with a p99 of 18 ms. The inputs of a running merge count as backlog until it ends.
- **An expiry stops the frontier** for 2.2 ms at the median and 4.9 at the 90th percentile, 1.3% of the time (one node on busy cores). It adds up its rows for the aggregates on the apply threads, which the preparation could do.
- Maintaining aggregates from encoded rows would save about a tenth of the apply thread by the profile, at the price of a second implementation. It was not built.

## Rules and constants at b39bb77a

While a worker serves small reads or corrections, its merges, flushes, passes of range deletions and checks together get a thirty-second of its processors, counting
their waits for the disk. That share follows a lasting demand within minutes, and doubles with each layer by which the merges of a keyspace are behind. It does not apply
while memtables are full or disk space is low.
