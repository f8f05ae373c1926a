# Where the time goes on the peak day

## Method

The peak day at full size: 300 million shipments and as many events, three zones, TLS, no injected delay. There were 3 log replicas, 12 workers with 6 partitions each and 18 gateways, all virtual machines of 8 EPYC cores, and 15 generators.
Reads had 12,000 sessions instead of 6,000. The machines' network is a tunnel on their own cores. Each figure is one run.

- **Shares** are from `perf record -a -g` for 4 s on every machine. A sample is *sending* if it is in the tunnel or the kernel's network code, *disk* if it is in the file system or the machine waits for I/O, and otherwise *computing*. Steal is from `/proc/stat`; *waiting* is the rest.
- **Stages** are from [a patch](where-the-time-goes.patch) that times one request and one call in 128. *Median* is the mean of the requests between the 45th and 55th percentile on the gateway, and *slowest 1%* the mean of those above the 99th.

## First table

The build was 0ac004cd. **Steal was 0.6 cores at the median and 2 to 5 on several machines, which changed every minute or two.** `SELECT 1` alone took 3.2 / 75 ms (p50 / p99) at a quarter of the rate and 5.0 / 262 at the full rate, so no p99 at a client says much about Tidemark. The run verified.

| Phase | Took | Limit, and how it was counted | Half / 90% / all machines done | Why the last were last |
|---|---|---|---|---|
| Load, 610 million rows | 540 s | 127 s: the workers used 2.7 of 8 cores at 1.6 million rows/s | 540 / 545 / 547 s, with merges | Waiting for others. 48 sessions each waited 240 of 304 ms for workers, 6 of which followed a starved log follower, 200 ms behind. The last worker to merge had 3 cores of steal |
| Held load | 50,000 corrections/s, but 250,000 of 300,000 reads/s | 1.7 times the peak day: the ordering thread was 59% busy | Workers had applied an entry after 29 / 104 / 690 ms (p50, p90 and p99 of samples, ±20 ms of clock skew) | More work: their apply threads answered reads. The worst two also had 1 to 2.6 cores of steal |
| Burst | 580,000 of 1,000,000 events/s | About 1,100,000: a worker needs 1.9 cores for 400,000/s, and has 5.4 beside reads and network | 87 / 578 / 4,900 ms, likewise | The same. The limit on bulk writes took only 8 of a batch's 142 ms |
| Sweep, 5 million rows | 1.43 s | About 0.1 s: a worker counts its 1.25 million index entries on 6 cores, and two commits follow | 9 workers answered each step within 0.3 s, and 3 after 0.8 to 1.1 s | Slower machines: they had 1.4 to 3.2 cores of steal, and were 0.9 s behind the log |
| Recovery of a zone, at 0.75 | A leader after 0.8 s; nodes served 15 to over 50 s after their restart | 0.5 s for the election; about 10 s to replay a minute of log | 21 s / over 50 s / over 50 s | A start took up to 22 s before the node opened its data. The log replica had 2.4 cores of steal. The controller moved partitions off a worker, by mistake |

| Share of a machine's cores, % | Computing | Sending | Disk | Steal | Waiting | For |
|---|---|---|---|---|---|---|
| Load: leader | 7 | 7 | 4 | 11 | 71 | Requests |
| Load: worker | 15 | 3 | 2 | 5 | 75 | The feed |
| Load: gateway | 12 | 4 | 0 | 8 | 76 | Workers |
| Held load: leader | 22 | 17 | 6 | 10 | 45 | Requests and the followers |
| Held load: follower | 5 | 7 | 4 | 19 | 65 | Entries |
| Held load: worker | 41 | 8 | 4 | 7 | 40 | Its one apply thread |
| Held load: gateway | 17 | 12 | 0 | 8 | 63 | Workers, then the leader |
| Held load: generator | 17 | 17 | 0 | 9 | 57 | Responses |

| Held load, ms | Limit | On the gateway | Its queue | Timestamp | Workers | Commit | Computing |
|---|---|---|---|---|---|---|---|
| Correction, median | 4.5 | 33 | 0.8 | | 13.5 | 18.5 | 0.1 |
| Its slowest 1% | | 221 | 0.5 | | 201 | 19 | 0.2 |
| Read by key, median | 1.3 | 20 | 0.8 | 11.9 | 7.6 | | under 0.1 |
| Its slowest 1% | | 171 | 0.6 | 10.6 | 159 | | 1.0 |
| Read of a view, median | 2.6 | 64 | 0.7 | 11.4 | 51 | | 0.1 |
| Its slowest 1% | | 237 | 0.3 | 8.8 | 228 | | 0.4 |

The limits count idle round trips of 1.3 ms (worker, leader and follower for a correction; leader, or leader and worker, for a read), and 0.6 ms for an `fsync`. The client adds one more. Under this load a ping took 4 ms.
Of a commit's 18.5 ms, 8 were on the leader, and 5.7 of those in replication.

**The machines mostly waited, and nearly all of the slowest 1% was waiting for workers to apply the log.**

## What followed from it

| Finding | Change |
|---|---|
| A worker's apply thread spent 80% of its time answering the reads that had waited for it. More lag meant more such reads | They continue on their event loops (`FrontierWaiters`) |
| A feed cursor left a follower only after 100 ms of silence, and never one that delivered steadily but late | It polls a second follower ten times a second, and prefers the one that has not lagged by 10 ms (`SourceSelector`) |
| The hedge delay is the 97th percentile of the latency, so it rose to 100 ms once a tenth of the reads waited | Gateways compare the frontiers in the workers' responses, and avoid a replica that is 8 ms behind another (`LagDetector`) |
| A leader with 3.5 cores of steal kept its role for minutes. Its probes took 12 ms instead of 2, under the threshold of 28, but a commit took 28 ms on it instead of 5 | Between hosts, three times the follower's round trip plus 3 ms counts too, if it lasts for 8 of 10 s (`SlowLeaderDetector`) |
| A restarted worker reported its unopened replicas as no data, so its half-full disk looked too small, and partitions moved | The controller judges no capacity while a worker is opening replicas |

The first three were switched off in turn for 6 s, three times, at 0.75 of the peak day. Cells are the wait of a view's read for its workers, as p50 / p95 in ms on the median gateway. From the middle of the second round on, the leader was starved.

| | First round | Second | Third |
|---|---|---|---|
| **All three** | 12 / 20 | 13 / 26 | 18 / 32 |
| Without `LagDetector` | 17 / 30 | 22 / 42 | 33 / 135 |
| Also without the comparison of followers | 29 / 63 | 22 / 44 | 22 / 47 |
| Also with reads on the apply thread | 33 / 80 | 23 / 50 | 31 / 78 |
| All three again | 16 / 28 | 18 / 32 | not evaluated |

With all three, a look-up spent 0.1 / 9.5 ms (p50 / p99) on its worker at 0.75, against 0.5 / 28 at 0.5 before. The slowest 1% of all requests were then those of two gateways with 3.6 and 5 cores of steal; the others had a p99 of 31 to 100 ms.

No gain beyond the noise came from a threshold of 4 ms, hedging at twice the mean, 8 calls for timestamps instead of 3, sending look-ups and commits without batching, or polling without pacing.

**Wrong guesses.** Replacing the machines with most steal looked useful, but steal moved between machines faster than one starts. The limit on bulk writes was blamed for the earlier burst, but its floor is about the burst's demand, and it reports that floor whenever the demand is lower.

## Second table

The build was f8c947d3, with those five changes. Steal was 0.13 cores at the median. **These machines had an older processor** (no AVX-512), on which a gateway used a fifth more user time for the same load. `SELECT 1` took 4.0 / 17 ms at the full rate. The run verified.
The shares of the held load were sampled a minute after the burst, when the workers still used 5.9 cores instead of 5.0.

| Phase | Took | Limit, and how it was counted | Half / 90% / all machines done | Why the last were last |
|---|---|---|---|---|
| Load, 108 sessions | 369 s | About 300 s: the ordering thread was 81% busy. The workers' cores allow 135 s | 374 / 375 / 376 s, with merges | No tail. A COPY waited 183 of 229 ms for the leader |
| Held load, 300 s | All requests; corrections 41 / 164 ms | 1.5 times the peak day: the ordering thread was 65% busy, and the busiest worker 68% | The generators had no backlog of reads after 118 / 145 / 314 s | All: more work, since the workers merged at the same time and one group had more look-up work. The last: a generator with up to 2.5 cores of steal |
| Burst | 660,000 of 1,000,000 events/s | About 750,000 beside these reads: the busiest worker used 7.0 of 8 cores | Workers had applied an entry after 23 / 53 / 1,300 ms (p50, p90, p99) | More work. The limit on bulk writes took 16 of a batch's 125 ms |
| Sweep | 1.41 s; then 0.45 s | About 0.1 s, as above | The workers had counted after 0.15 / 0.25 / 0.64 s; then 0.15 / 0.17 / 0.22 s | A slower machine, with 0.6 cores of steal |
| Recovery of a zone | A leader after 0.9 s; the full rate of corrections in the third second; the slowest 5.9 s | 0.5 s for the election, and the clients' timeout of 2 s | Nodes served 28 / 41 / 54 s after their restart | More work: workers replay the log. Gateways, which only start a JVM, already took 14 to 28 s |

| Share of a machine's cores, % | Computing | Sending | Disk | Steal | Waiting | For |
|---|---|---|---|---|---|---|
| Load: leader | 26 | 15 | 6 | 1 | 52 | Its ordering thread |
| Load: worker | 35 | 3 | 8 | 1 | 53 | The feed |
| Load: gateway | 9 | 2 | 0 | 1 | 88 | The leader |
| Held load: leader | 22 | 14 | 6 | 3 | 55 | Requests and the followers |
| Held load: follower | 7 | 12 | 6 | 2 | 73 | Entries |
| Held load: worker | 61 | 7 | 4 | 1 | 27 | Requests |
| Held load: gateway | 26 | 15 | 0 | 2 | 57 | The network, the leader and workers |
| Held load: generator | 23 | 22 | 0 | 2 | 53 | Responses |

| Held load, ms | Limit: idle; at this load's ping of 4.5 ms | On the gateway | Its queue | Timestamp | Workers | Commit | Computing |
|---|---|---|---|---|---|---|---|
| Correction, median | 6.6; 11.4 | 30 | 1.0 | | 12.6 | 16.6 | 0.1 |
| Its slowest 1% | | 140 | 0.8 | | 117 | 21 | 0.9 |
| Read by key, median | 2; 4.5 | 19 | 1.0 | 12.5 | 5.1 | | under 0.1 |
| Its slowest 1% | | 96 | 1.0 | 15 | 78 | | 1.3 |
| Read of a view, median | 4; 9 | 33 | 1.0 | 12.4 | 20 | | 0.1 |
| Its slowest 1% | | 151 | 0.8 | 11 | 139 | | 0.2 |

An idle round trip was 2 ms here, and a ping between log replicas stayed at 1.7. At 0.02 of the peak day the three medians were 8.9, 3.0 and 6.9 ms, within twice the idle limit. At the full rate they are 2.6 to 4.2 times the loaded one.

## What stood in the way of 0.5.0

1. **The network, for the latency goals.** At 0.02 of the peak day `SELECT 1` has a p99 of 9.5 ms, of the 10 that a read may take. A correction is four round trips in a row, and under load three of them take 4 to 4.5 ms as a ping. Only a design without the read from a worker would save one.
2. **Queues around the gateways' and the leader's loops, for the median.** A call for a timestamp takes 7.9 ms and its handler under 0.1. The ping explains 4.5, and batching 1.2; a read then waits 12.5. Switching off batching or pacing showed no gain under heavy steal, and was not repeated on quiet machines.
3. **The workers' CPU time, for the slowest 1% and the burst.** Two thirds of their event loops' time is seeks through the layers of indexes and aggregates, about 1,000 layers on each worker. When one worker of the hottest group lagged, the other two took its reads and reached 7.2 of 8 cores.
   Their look-ups then took 80 to 200 ms at the 75th percentile, nearly all of it before the handler. `LagDetector` does not see that queue, because responses keep arriving with current frontiers. Weighing response times too is the next thing to try.
4. **Stalls of workers.** 21 times in 300 s one of them fell more than 0.5 s behind the log, mostly without steal, and mostly while its disk was two to five times as busy as usual. The cause was not traced. These machines also evict cached pages while memory is free: 160 to 500 major faults a second.
5. **The ordering thread**, at 65%, is next, and already limits the load.

## Third table

The build was 9593fedf, before release 0.6.0, with the patch, and with async-profiler on the workers. The run verified. **The processors were newer than the second table's, and steal was higher**: 0.4 cores at the median, and up to 4.7 for seconds.
So the fall in busy cores is partly the machines'. `SELECT 1` took 3.7 / 42 ms at the full rate by itself, and 8 / 37 beside the held load. The burst and the loss of a zone were not repeated.

| Phase | Took | Limit, and how it was counted | Half / 90% / all machines done | Why the last were last |
|---|---|---|---|---|
| Load, 108 sessions | 322 s | About 270 s: the ordering thread was 84% busy | Not recorded | Waiting for the leader. A worker used under 3 cores |
| Held load, 300 s | All requests; corrections 28 / 140 ms, reads 23 / 326 | About twice the peak day: the ordering thread was half busy, and the busiest worker 55% | Workers had applied an entry after 8 / 29 / 50 ms (p50, p90, p99, ±20 ms of clock skew), and none was over 0.3 s behind | Slower machines. The leader had 2 to 3.8 cores of steal for over 13 s before it handed over, and the three generators with a backlog of reads had up to 2.7, 4.4 and 4.7 |
| Sweep | 0.41 s; corrections 31 / 67, hold writers 29 / 99 | About 0.1 s, as above | Not recorded | |

| Share of a machine's cores, % | Computing | Sending | Disk | Steal | Waiting | For |
|---|---|---|---|---|---|---|
| Load: leader | 25 | 14 | 4 | 8 | 49 | Its ordering thread |
| Load: worker | 30 | 3 | 6 | 6 | 55 | The feed |
| Load: gateway | 10 | 3 | 0 | 5 | 82 | The leader |
| Held load: leader | 29 | 16 | 3 | 2 | 50 | Requests and the followers |
| Held load: follower | 12 | 14 | 4 | 10 | 60 | Entries |
| Held load: worker | 34 | 8 | 2 | 3 | 53 | Requests |
| Held load: gateway | 30 | 16 | 0 | 7 | 47 | The network, the leader and workers |
| Held load: generator | 23 | 19 | 0 | 8 | 51 | Responses |

| Held load, ms | Limit: idle; at this load's 4.4 ms for a call without work | On the gateway | Its queue | Timestamp | Workers | Commit | Computing |
|---|---|---|---|---|---|---|---|
| Correction, median | 6.6; 11.4 | 20 | 0.8 | | 8.3 | 11.0 | 0.1 |
| Its slowest 1% | | 106 | 2.7 | 0.1 | 42 | 60 | 1.6 |
| Read by key, median | 2; 4.4 | 16 | 0.9 | 9.0 | 5.7 | | under 0.1 |
| Its slowest 1% | | 93 | 3.4 | 47 | 40 | | 2.0 |
| Read of a view, median | 4; 9 | 21 | 0.8 | 8.7 | 11.2 | | 0.1 |
| Its slowest 1% | | 93 | 3.4 | 40 | 48 | | 1.2 |

A read by key is one that asked one worker; a third of all sampled reads asked none, and took 9 ms at the median. The others count as reads of a view.
**The slowest 1% of corrections waits 42 ms for workers instead of 117, and the median is within twice its loaded limit.** A look-up spends 0.1 / 6.9 ms (p50 / p99) on its worker, and 5.3 / 24 as a call.

An earlier attempt, with f6cbd337, was stopped after five steps, unverified. Its machines had 1 to 2 cores of steal at the median and up to 4.9, and `SELECT 1` alone took 12 ms / 11 s.

## The goals of 0.6.0

The rows on 15 machines are from [the operator's day](operators-day.md), whose later run had a steal of up to 1 core at the median and 5 at most.

| | Goal | Measured | |
|---|---|---|---|
| Peak day: correction p99 | Twice `SELECT 1`'s, so 84 ms | 140; 75 to 114 in nine of ten half minutes | **Missed** |
| Its read p99 | 1.5 times, so 63 ms | 326; 71 to 96 in the best four half minutes | **Missed** |
| A worker over 0.5 s behind without a fault | Never | Never, on the peak day and on 15 machines | Met |
| Correction p99 in a scan, a build, a backup, a rebuild | Twice the undisturbed 200 ms | 210, 153, 175, 180 | Met, but the steal would hide a cost of under 100 ms |
| The expiry's lag then | 5 s | 7, 17, 19, 9 s; 2 to 17 s without an action | **Missed** |
| Hold writers' p99 in a sweep; after it | Twice the corrections' | 15 machines: 614 against 285; 5,505 against 317. Peak day: 99 against 67; 54 against 56 | **Missed** on 15 machines, met on the peak day |
| One machine, in a sweep: corrections; hold writers | 10; 20 ms | [16 to 32; 29 to 42](worker-priorities.md#results) | **Missed** |
| One machine, in an UPDATE of 5 million rows | 15; 40 ms | [16 to 23; 17 to 52](worker-priorities.md#results) | **Missed** |
| Updates caught up beside 60,000 unrelated inserts | None | [None, up to a million keys](catch-up-by-keys.md) | Met |
| Rate of batches of 9,000 and of 100,000 rows, over 8,000 | 0.9 | [0.86 to 0.89; 0.4](catch-up-by-keys.md) | **Missed** |
| A write of `max` in 1,000 groups, over the query | 2 | [1.9 to 2.0](bug-k554-write-of-grouped-maximum.md) | Met |
| Rate at twice the saturating load; normal latency after | 0.9; 10 s | [0.88 and 0.96; 7 s](large-write-queue.md#measurements) | Met in one of two intervals |
| 400,000 upserted rows/s for five minutes; correction p99 | Sustained; twice that beside plain inserts | Sustained; 199 against 182 ms, and a median of 17 against 10 | Met, with the same doubt about steal |
| CREATE TABLE AS of the grouped maximum; VALIDATE | Three times a scan | 61 s against 46; 12 s against 28 | Met. Scans now take 2.4 to 2.9 times as long under load; against the earlier 19 and 10 s, the first would miss |

## What stands in the way

1. **Steal, for every p99 here.** At 0.02 of the peak day the p99 was already 79 ms for corrections and 72 for reads, and it was the same at 0.75. A request crosses four or five machines, and `SELECT 1` two, so the probe understates that share.
   On the gateways alone the corrections' p99 was 54 to 70 ms on 13 of 18, and 94 to 138 on three with 1 to 2 cores of steal.
2. **A starved leader hands over late.** The half minute before it did had a p99 of 578 ms, and decides the corrections' 140. The detector needs 8 slow seconds of 10. A quicker rule would also move the leadership more often; none was tried.
3. **The reads' 326 ms is in the generators.** On the gateways the slowest 1% averaged 93 ms. All but about 250 of 495,000 reads by key that took over 0.5 s came from three generators with steal.
4. **The wait for a timestamp, for the reads' median.** It is 9 ms, of which the call takes 5.1 and its handler under 0.1.
5. **The expiry and the hold writers** [wait for starved machines in many rounds](operators-day.md#what-stands-in-the-way). The rows on one machine have their causes in the files that they link to.
