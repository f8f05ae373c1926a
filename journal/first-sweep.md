# The slowest 1% of corrections: steady, in the first sweep, and around a large UPDATE

## Problem

`freight` at test scale on nine nodes and 32 vCPUs, f57e06cf (0.4.0) and d115689d alternately, with 12 s of steady load and one sweep each. All verified. Two runs of 0.4.0 and the first of
d115689d had a steal of 0.4 to 2 cores, which favors d115689d.

| p99, ms | 0.4.0 | d115689d | Goal |
|---|---|---|---|
| Correction, steady | 14.9, 11.4, 9.3 | 9.7, 7.1, 7.1 | 5 |
| Read by key | 7.9, 9.1, 6.6 | 3.9, 3.4, 3.3 | 3 |
| Correction in a sweep | 47, 47, 38 | 39, 26, 21 | 10 |
| Correction after it | 19, 31, 12 | 26, 10.2, 12 | 10 |
| Hold writers in a sweep | 130, 121, 68 | 211, 54, 44 | 20 |
| Hold writers after it | 64, 118, 34 | 190, 30, 30 | 20 |
| Sweep, s | 4.0, 3.9, 3.8 | 0.45, 0.63, 0.42 | 1.5 |

## Where the time went

Temporary probes recorded the start and duration of each stage of every request, in all processes, on the host's monotonic clock. They were joined with the threads' `schedstat` and the JVM's log of
deoptimizations. These runs had the rates and holds of test scale, and 6 million shipments and events. Cells are p50 / p99 in ms, each from one run with a steal of at most 0.5 cores. Each stage includes the indented ones below it.

| Stage | Floor | Steady | First sweep | After it | Second sweep | After it |
|---|---|---|---|---|---|---|
| Correction, as the generator sees it | 0.8 | 3.1 / 6.5 | 5.6 / 36 | 4.2 / 25 | 6.5 / 23 | 4.6 / 12 |
| · The generator's wake-up | | 0.1 / 0.5 | 0.2 / 3.5 | 0.2 / 4.2 | 0.2 / 3.5 | 0.2 / 2.5 |
| · Evaluation, with its reads | 0.1 | 0.3 / 1.8 | 0.4 / 4.4 | 0.3 / 6.1 | 0.6 / 6.1 | 0.3 / 3.7 |
| · Commit call | 0.6 | 2.1 / 4.7 | 2.8 / 30 | 2.4 / 7.5 | 3.3 / 8.1 | 2.6 / 6.0 |
| · · On the leader | 0.5 | 1.7 / 3.7 | 1.9 / **27** | 1.8 / 4.2 | 2.2 / 5.6 | 1.8 / 4.1 |
| · · · Replication of the entry | 0.5 | 1.0 / 2.6 | 1.1 / 2.9 | 1.0 / 3.0 | 1.4 / 3.9 | 1.1 / 3.0 |
| · · · · `fdatasync` | 0.3 | 0.3 / 1.4 | 0.4 / 1.4 | 0.4 / 1.4 | 0.4 / 2.4 | 0.4 / 1.6 |
| Cores that run; threads that wait for one | | 13; 5.6 | 21; 12 | 18; 8.5 | 21; 14 | |

The floor is [that of one round trip to a worker, one to the leader, and one replication](single-machine-latency.md#roofline). The gateway's rows cover all small writes, and not only corrections.

- **Steady.** No single cause makes the tail. In the two runs with a p99 of 6.5 and 7.0 ms, the slowest 1% were 127 and 92 separate episodes in 10 s. Under a fifth of them began during a slow replication, about a seventh during a slow apply,
  and a ninth during an expiry. The rest is scheduling: threads wait for a core for 0.4 of the time that they run, while 19 vCPUs are idle.
- **The first sweep** has 2,700 corrections, so one stall decides its p99. That was the sweep's own commit, which took 25 to 29 ms on the leader. Its fold of about 130 updates is the first on that JVM, and loads
  classes and links lambdas on the ordering thread. Each worker then took about 10 ms for the commit's entry.
- **Hold writers** send every 10 ms on one connection, so they queue behind that stall, and then get a mismatch for the deleted range.

**Wrong guess:** we had blamed deoptimizations. Without speculation on untaken branches there were 16 instead of 81, and the sweep's p99 was 40 ms.

## Changes

| Change | Effect by itself |
|---|---|
| Each log replica, the leader too, orders its first 500 suitable samples as stages, on another thread (`SampleReplay`) | The sweep's commit call fell from 26, 25 and 29 ms to 17 and 12, and the leader's p99 in the sweep from 27, 24, 29, 21 and 18 ms to 14 and 11. The two series did not alternate, and some runs of each had other JVM or scheduling options |
| A large stage prepares again while more than 32 KB are unsorted, and the apply thread sorts a small rest itself | On a busy machine the longest apply of an UPDATE's commit fell from 68 and 357 ms to 16 (single runs). **On an idle one it gained nothing:** 31 ms before, 35 after |
| One move of a cursor passes over at most 32 cancelled deltas | The correction p99 after a large UPDATE fell from 267 and 221 ms to 13, and the maximum to 49 ms. The last run had the full tables and two UPDATEs |

### The stall after a large UPDATE

**Wrong guesses.** We expected the sorts at the commit, and then the gateways' windows of changes. The probes showed the workers applying the commit in 10 to 35 ms. After it, single reads by index blocked event loops for up to 245 ms,
and look-ups that visited 8 entries took 60 ms.

An UPDATE stages its retractions by reference and its new rows as chunks, so the two halves of a row can fall into different batches. In an index whose columns stay the same, they then cancel only across runs. `DeltaCursor` omitted
cancelled keys without a bound, so each seek in that index read to the end of its runs, until a merge removed them. We found this by reading the code, and did not count those keys; the stall ended with the fix.

| Option | Verdict |
|---|---|
| Keep both halves in one batch | Not general: an INSERT and a DELETE in one transaction cancel in the same way |
| Merge the runs of each index before the commit | It delays the commit of every large write |
| Give each cursor an upper bound | Cursors are sought again for later ranges, and a wide range would still stall |
| **End a move at an entry that changes nothing** | It has the older layers' value, which costs one look-up for 32 keys. No reader needs to know |

The workers' model tests also passed with a bound of 0, at which every cancelled key becomes such an entry.

### Tried, and not adopted

One run each, with the correction's p50 / p99 in ms.

| Variant | Result |
|---|---|
| `SCHED_IDLE` for the optimizing compiler | 4.3 / 36 in the sweep, and 3.7 / 15 after it |
| The same for all bulk threads too | 3.3 / 27 and 3.1 / 13, the best medians. But such a thread starves on a saturated machine, and an unprivileged process cannot undo the policy |
| Event loops never pause between polls | 3.9 / 25 and 3.9 / 24, against 5.5 / 30 and 4.2 / 19 |
| No minimum distance between entries | The leader's median fell from 1.7 to 1.3 ms, but the correction's stayed at 3.3, and the load took 15.9 cores instead of 13 to 15 |

The JDK's ahead-of-time cache should remove more of the first sweep's class loading, on every role. It was not measured.

## Results

f57e06cf and afe4a8f6 alternated under the latter's generator, at test scale, with a restart before each run and 32 s of warm-up. afe4a8f6 also has unrelated changes. The first version, 9280d5d, ran once between them,
under its own generator and directly after its load. All runs verified, and steal was at most 0.13 cores.

| ms | afe4a8f6 | 0.4.0 | 9280d5d | Goal |
|---|---|---|---|---|
| Correction, steady, p50 | 3.2, 3.4, 3.1 | 3.3, 3.5, 2.9 | 11.7 | |
| The same, p99 | 7.6, 33, 7.3 | 9.0, 9.2, 7.8 | 47 | 5: **missed** |
| Read by key, steady, p50 | 0.9, 0.8, 0.8 | 1.6, 1.7, 1.4 | 4.7 | |
| The same, p99 | 3.6, 3.5, 3.6 | 6.9, 7.4, 6.1 | 24 | 3: **missed** |
| Correction p99 in a sweep | 29, 16, 16 | 53, 55, 38 | 177 | 10: **missed** |
| The same, maximum | 56, 46, 94 | 108, 139, 72 | 370 | |
| Correction p99 in the 5 s after it | 31, 14, 15 | 22, 20, 16 | 132 | 10: **missed** |
| Hold writers' p99 in a sweep | 75, 39, 54 | 197, 293, 82 | 17,564 | 20: **missed** |
| The same after it | 146, 32, 50 | 84, 65, 47 | 15,008 | 20: **missed** |
| Sweep, s | 0.55, 0.61, 0.74 | 3.3, 3.9, 3.2 | 7.4 | 1.5: met |

![Correction p99 of each second: 6 to 10 ms in the steady state, then one second of 27 to 55 ms at the sweep, against four seconds of up to 80 ms for 0.4.0](first-sweep-latency.svg)

Against the first table, only the correction's p99 in a sweep has improved. In the 5 s after a sweep, the ranges overlap with those of 0.4.0.

## What stands in the way

- **Steady: the wait for a core.** A correction has about 20 wake-ups, and the leader alone has a p99 of 3.7 ms. One run also had two episodes in which commits stalled for up to 115 ms while reads did not. They were not traced; the
  merges after the reload of the holds share the log's disk.
- **The first sweep: about 200 ms of cold code after its commit.** Gateways and workers deoptimize about 230 times within 120 ms, as they first meet a mismatch, a masked index and a chunk. From the next second on, the p99 is 8 to 10 ms
  with the hold writers. Even a second sweep had 23 ms, beside the merges of its reload.
- **A large UPDATE misses twice the steady p99 while it runs.** With 6 million shipments it took 6.9 and 9.5 s, at a p99 of 23 and 27 ms. With the full tables, two UPDATEs that each followed a reload of 5 million rows took 10 and 16 s.
  The p99 was **85 ms, and the hold writers fell 3 s behind**, while reads had 12 ms. So commits were slow, probably at the shared disk. That setting has no run of the earlier code, so it does not rule out a regression.
- **With less page cache than data**, 4.3 GB for 6.4 GB, an UPDATE at half the rates had a p99 of 67 ms, and 189 ms after it; hold writers had 119 ms and 1.2 s. During it, commits took 42 ms on the leader at p99.
  After it, 2,963 look-ups took over 3 ms and up to 197 ms, which matches the cancelled deltas. That run preceded their fix, had a steal of 0.5 cores, and was not repeated.
- The filtered sweep was not measured again.
