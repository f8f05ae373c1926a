# One order of priority on a worker, and the choice of replicas

## Problem

At the brief's load, operators' work put the expiry up to 150 s behind, and on one machine an UPDATE of 5 million rows raised the corrections' p99 to 85 ms.
Only merges and flushes had a limit. Scans shared one queue in the order of arrival, and those of writes, the expiry among them, one thread.

[Temporary probes](worker-priorities-probes.patch) timed every slow call, log sync, apply and turn of a loop, and sampled the stacks of stalled threads. Unless noted, the figures are
from `freight` at test scale on nine nodes and 32 vCPUs, and every run verified. Beside an operator's action, ingest was 100,000 events/s, and a p99 is the mean of each second's.

| Stall | Cause |
|---|---|
| Scans and builds | They took 8 to 10 cores. With three quarters of the vCPUs busy, turns of event loops and applies took up to 100 ms, although the bulk threads have a nice value of 5 |
| The expiry beside an UPDATE | Its counts queued behind the UPDATE's pages, for up to 173 ms |
| The expiry beside a build, on 15 machines | The sums of its aggregates had the two threads of large sorts for six replicas. It also waited for the slowest worker |
| An UPDATE | Deriving and sorting its references took up to 7 cores, four times its scan. No single stall showed. With a steal of 4 cores, the median passed the hold writers' interval of 10 ms, and they fell seconds behind |
| Commits stall for 40 to 400 ms while reads do not | The log's thread waited for the disk in `fdatasync`. Stalls this long came only while a backup, the copy of a checkpoint or large merges wrote to the same disk. The untraced stalls of 115 ms also spared the reads, and came with merges |

**Wrong guess.** A lag of 150 s in 200 s is exactly one timeout of 1 s for each expiry, so we suspected waits for the destroyed worker. With a stopped process, the expiry stalled once for 2 s, and then skipped it.
That lag did not recur on quieter machines, even before these changes: a rebuild then cost the expiry 1 s, and the build of a view 31 s.

## Design

| Order | Work | Threads | Limit under foreground load |
|---|---|---|---|
| 1 | Applying the log, and reads of up to 1,024 keys | Normal priority | None |
| 2 | A statement's first 40 ms, catch-ups, longer key lists, small sorts and the sums of an expiry | Nice 2 | None |
| 3 | Long scans with the sorts that they cause; builds | Nice 5 | `BulkThrottle`, one each for queries, writes and builds |
| 4 | Merges, flushes and checks | Nice 5 | [`BackgroundThrottle`](background-throttle.md) |

Each class has threads or a share of its own, so none starves. Within classes 2 and 3, statements take turns page by page (`PageScheduler`).

| Question | Choice | Rejected |
|---|---|---|
| What identifies a statement | The timestamp of its requests, and for a scan also its table and range. That needs no new message. First pages are never throttled | An id, which would work only from the next cluster version on. The timestamp alone, at which all queries of 50 ms would be one long statement while nothing is written |
| The limit | What is idle below 60% of the machine. At least [a guaranteed share](#a-larger-guarantee), which was half a processor in the results below | A fixed share, which slows scans on an idle machine as soon as it serves 200 reads/s |
| What is charged | CPU time. Cold scans keep their parallel reads, and a machine that others saturate adds no pauses | Elapsed time, as for merges |
| Where a scan pauses | After a page. A page that has waited for 1 s runs anyway | Inside it, where it holds memory and runs |
| The sorts of a large write | They never pause, and its scan pauses for them | Pausing them, which moves their work to the commit, and so to the apply thread |
| The expiry's preparation | A majority of each partition's replicas, and as long again for the others | All workers |
| Hedges of pages | After three times the scan's recent latency, and at least 400 ms | Always 400 ms, which would triple the pages of scans that queue |

The layers of a keyspace that is being built count a quarter towards the backlog, because no read passes through them.

## Results

One run of each build, on different hosts with a steal of 0.4 to 2.4 cores. The durations are the cost.

| Correction p99, ms; duration, s | 2dce53f4 | With the scheduler and the limit |
|---|---|---|
| Undisturbed | 24.5 | 16.6 |
| One scan of 30 million rows | 26; 3 | 16; 6 |
| Four at once | 51; 8 | 17; 23 |
| A new count view, until its first read | 98; 7 | 38; 9 |
| A new index | 65; 9 | 24; 25 |
| The expiry's slowest DELETE in all of these, s | 0.55 | 0.27 |

Charging the sorts was switched every 4 s during three UPDATEs, without steal. Cells are the medians of each second's p50 / p99 in ms.

| | Corrections | Hold writers | Cores that sort and scan |
|---|---|---|---|
| Not charged | 6.6 / 21, 6.8 / 21, 5.9 / 18 | 5.8 / 22, 5.9 / 22, 5.0 / 15 | 5.2, 7.7, 9.6 |
| **Charged** | 4.7 / 17, 4.4 / 11, 3.8 / 10 | 4.1 / 11, 3.9 / 10, 3.4 / 9 | 3.0, 2.5, 2.8 |

**Over a whole UPDATE the p99 did not improve.** The builds alternated, without steal, and the later one also has unrelated changes.

| ms | 2dce53f4 | With all of this | Goal |
|---|---|---|---|
| Correction in an UPDATE, p50 | 6.2, 6.2, 6.4 | 4.5, 4.4, 4.6 | |
| The same, p99 | 18, 17, 18 | 16, 17, 23 | 15: **missed** |
| Hold writers' p99 in it | 19, 19, 22 | 17, 22, 52 | 40: **missed once** |
| The UPDATE, s | 7.7, 8.9, 10.0 | 13.3, 16.1, 15.3 | |
| Correction p99 in a sweep | 28, 23, 16 | 32, 18, 16 | 10: **missed** |
| Hold writers' p99 in it | 42, 42, 26 | 42, 32, 29 | 20: **missed** |
| The sweep, s | 0.4, 1.1, 1.1 | 0.3, 1.3, 1.1 | 1.5 |

The last run had one stall of 113 ms, for which the log's `fdatasync` waited in `folio_wait_bit`.

On 15 machines with a steal of 0.8 cores, an expiry completed 3.7 times per second during the build of a view, of the 4 that are due, against 1.2 to 1.5 on quieter ones before. Scans took 2.4 to 2.9 times as long.

The fair queue, the majority and the hedge delay were not measured by themselves.

### Backups and copies

| Change | Result |
|---|---|
| **A backup syncs every 2 MiB instead of 32** | Alternating, without steal: a p99 of 16 and 15 ms against 19 and 23, and 6 undisturbed. In a program that only writes and syncs, a log spent 2% of its time in slow syncs instead of 4 to 8% |
| A backup syncs every 1 MiB | 168 ms, in one run, on a host where merges alone had just stalled the disk for as long |
| `sync_file_range` instead of `fdatasync` | No difference in that program. With every method, some sync took 18 to 54 ms |
| [A copy syncs every part](worker-priorities-copy-sync.patch) | The longest sync fell from 197 to 51 ms, but six times as many took over 15 ms, with a steal of 4.4 cores. Not adopted: a rebuild already stayed within twice the p99, at 26 against 15 ms |

## Replicas

`LagDetector` compared only frontiers. It now adds the latency of the calls that need no later frontier. A lagging worker is avoided only while its delay exceeds that of its peers.
A worker with a long queue keeps the share of its reads by which the best delay, plus 8 ms, is shorter than its own. In `ReplicaQueueSimulationTest`, which has no hedges:

| p99, ms | Frontiers only | With queues |
|---|---|---|
| One worker lags by 100 ms, at a utilization of 0.5 | 2 | 2 |
| It lags by 20 ms, at 0.8 | 1,980, and growing | 23 |
| It is current, and three times as slow, at 0.6 | 7,762, and growing | 19 |

The detector still runs only with ten or more workers on other hosts, and does not judge a gateway's own worker. Hedges cover those cases.

## What stands in the way

- **A sweep on one machine misses both goals,** as before. It has about 3,000 requests of each kind, so 30 decide the p99.
  About 70 hold updates get a mismatch from its commit, because the sequencer does not test their rows against the range. That is the next thing to try. Each takes 15 to 73 ms: a first call, the workers' apply, a read and a second call, all on cold code while the compilers use 2 to 3 cores.
  Spreading its count over 1.9 s changed nothing. Even without any large statement, the load with its hold writers has a p99 of [9 to 10 ms](background-throttle.md#causes).
- **An UPDATE's load probably comes in bursts.** A sort is charged only when it ends, and some pages waited the full second after which all paused threads resume. Charging an estimate when the reference arrives was not tried.
- **The expiry takes six or more rounds in a row.** On machines with much steal it completed only three times per second without any other work, so it can still fall behind.
- **A disk that the log shares.** Its syncs queue behind any bulk writer, and no method of write-back removed that. On 15 machines, where the log had its own disks, a backup left the p99 at 50 ms, against 51.
- **Merges after a large UPDATE** still take up to 6 cores for some seconds, because a backlog lifts their limit.

## What a tester measured

An independent tester, a model, ran nodes with 2 processors on a saturated machine, once for each release. A scan of 500,000 rows beside small writes took 6.6 s instead of 1.1 s on 0.5.0, and 18.9 s instead of 2.6 s beside a large UPDATE too.
The guaranteed minimum is probably too low for small nodes. It found no wrong answer.

## A larger guarantee

Three things changed. A worker of up to 8 processors now guarantees 1.5 of them to long scans, and 1 each to large writes and to builds; a larger one has the same shares. Lasting demand raises each to 2, as before.
Writes have their own threads and throttle, because a query used to pause for up to 3 s of an UPDATE's sorts.

`freight` ran at the rates of test scale on nine nodes and 32 vCPUs, with 10 million shipments. [A probe](worker-priorities-guarantee.patch) switched the guarantee within a run, in rotating order, and those runs alternated with 0.5.0.
The first run of each had a steal of 8 cores, with an undisturbed p99 of 24 and 107 ms, and is left out. In the others steal was under 0.04 cores, and that p99 7 to 12 ms.

| Seconds; correction p99 in ms | 0.5.0 | Guarantee of 0.5 | Of 1 | Of 2 |
|---|---|---|---|---|
| Two scans in a row | 1.9, 1.6; 16, 10 | 3.7, 3.4; 8, 8 | 3.3, 3.5; 9, 8 | 2.0, 1.9; 15, 10 |
| Four at once | 2.3, 2.0; 49, 45 | 6.5, 6.7; 15, 8 | 5.1, 6.2; 8, 8 | 2.9, 3.6; 32, 15 |
| UPDATE of 2.5 million rows | 2.3, 1.9; 18, 13 | 2.9, 3.3; 9, 12 | 2.5, 2.2; 14, 11 | 2.3, 2.3; 14, 13 |
| `freight`'s UPDATE of 5 million | 9.5, 6.8; 20, 14 | | 7.9, 7.2; 16, 15 | |
| The hold writers' p99 in it | 24, 14 | | 17, 15 | |
| The p99 while an index starts to build | 110, 95 | 32, 46 | 41, 48 | 78, 126 |

With 1, a write takes as long as in 0.5.0. Scans gain little from it, because the idle processors already gave them about that much. With 2 they are nearly as fast as without a limit, but four of them double the p99 or more.
**The chosen 1.5 lies between two measured values, and was not run on this machine.** Nor was the duration of a build measured: the query that should have waited for the index scanned the table instead.

One node with 2 processors of a busy machine, beside 1,200 updates and reads per second, two alternating runs:

| Seconds | 0.5.0 | 8210ae53 | Now |
|---|---|---|---|
| A scan of a million rows, twice | 3.4, 3.5; 3.2, 2.7 | 5.7, 6.0; 6.4, 6.1 | 4.4, 3.7; 4.0, 3.4 |
| The same beside a large UPDATE | 5.4; 6.1 | 9.4; 10.6 | 7.7; 6.4 |

Three such nodes on three cores showed no difference between the builds, so the tester's factor of 6 was not reproduced.

**Not built.** Pages beyond the limit could run under `SCHED_IDLE`. A thread that starves there also delays every safepoint of its JVM.
