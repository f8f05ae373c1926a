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
