# Full scale on separate machines

The goal was `freight` on 300 million shipments and 300 million events, with 400,000 events/s, at 6,000 and then 60,000
corrections/s. [The manual](../docs/performance-full-scale.md) has the setup and the current figures. Unless stated otherwise, each figure here comes
from one run, on virtual machines whose speeds vary by up to a factor of 2. Their network runs through tunnels that use the
machines' own cores, with a round trip of at least 3 ms.

The sections up to [Misses](#misses) describe release 0.1.0, and those after it 0.2.0.

## Loading

The first load ran at 200,000 rows/s while no machine looked busy. The suspects were the COPY size, view maintenance and a cold
JIT; it was none of them. The leader's threads were in `fallocate`: ZGC grows the heap under load, and these machines provide
untouched memory at about 230 MB/s. With a fixed, pre-touched heap on huge pages, and 36 sessions instead of 72, the load ran at
870,000 shipments/s and 930,000 events/s. The sequencer thread was then the limit, at about 1.1 µs per row, and workers were 70% idle.

The maintainer of the join view follows about 300,000 changes/s on its one thread. During the load it fell 133 s behind in
3 minutes, each step was larger than the last, and its history hold kept every table's history on disk. The view was dropped, and created
again before `holds` was loaded. The maintainer now catches up in bounded steps, predicts the remaining work from them, and tries a rebuild
within that budget (`CatchUpPolicy`). Racing both ways with doubling budgets was rejected, because it repeats work after every
sweep. In a later load at scale 2, which ran at 1.3 million rows/s, the lag reached 26 s and a rebuild reset it to 1 s.

## What saturated, in order

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Found by reading | A staged commit invalidated its whole table in the tail, so each expiry would send all concurrent inserts back | The commit carries the bounds of its keys | Mismatches under expiry round to 0/s |
| The first expiry took 26 s, with 8 refusals | A range read may examine 16,384 changes, which is 40 ms of ingest. A reservation does not help, because the inserts do not match the read | A retry may examine 16 times as many | No refusals |
| Log commit p50 9 ms; the leader sent 283 MB/s while expiry caught up | It fed 12 of the 18 workers | It feeds 6, and the followers the rest | 4.5 ms, and 127 MB/s with expiry caught up |
| 21% of the sequencer thread in `Tail.scan`, at 900 statements/s | Each read by `truck_id` scanned all changes since its timestamp | `ColumnIndex`, filled on demand | 8% |
| 26% in `RecordCodec.write` | Two indirect calls per component | One composed method handle per record type | 13%, at a higher rate of transactions. The first use of a type is slower: 470 against 290 ms for the whole catalog on a busy machine |
| Throughput fell to 32,000/s under overload, without ingest | A fold visited every version of a hot row since its read timestamp, and the queue makes those more | Shortcuts through a key's versions; index reads use net changes; a cheaper hash of plans | 58,000/s for the same offered load |

The second to fourth changes took the correction p99 at 6,000/s from 105 ms to 53 ms, and the sweep from 6.2 s to 5.2 s. The second of those runs also had
10 s more warm-up and other changes to the commit protocol. The last run, with all changes, had the same median but a p99 of 122 ms and a sweep of 6.0 s.
Its p99 fell to about 55 ms some seconds after the sweep, with no change in load. The cause was not found.

## The sequencer thread

| Load | Transactions/s | Thread busy | Cost |
|---|---|---|---|
| COPY of 5,000 rows, with the earlier tail of hash maps | 190 | 100% | 1.1 µs per row |
| Uniform UPDATE by key | 132,000 | 86% | 6.5 µs per transaction |
| Zipf corrections, a third of them folded | 65,000 | 97% | 15 µs per transaction |
| 400,000 events/s and 6,000 corrections/s | 11,000 | 56% | |
| 385,000 events/s and 30,000 corrections/s | 37,000 | 85% | |

At the limit, conflict checks take 34% of the thread, re-evaluation 19% and appending 28%. The hottest frames are the first accesses to keys and
rows that a network thread has just decoded, which suggests cache misses; no hardware counters confirmed that.

## Misses

- **60,000 corrections/s together with the ingest.** Offered that, the cluster committed 48,000/s, and ingest fell to 210,000 events/s.
  By the costs above the target needs about 1.4 sequencer threads, and twice the target about 3. The leader's tunnel was saturated as well.
  The next step would be to encode the partition records on the gateway, so that the sequencer copies contiguous bytes, and then to stripe it. Neither was built.
- **Latency.** A correction needs four round trips: client, worker, leader and followers. That is 12 ms on this network, against a target p99 of 10 ms.
- **One generator** saturates its tunnel. At 20,000 corrections/s on 10,000 sessions it verified, with p50 68 ms and p99 305 ms in the median second,
  and ingest batches queued for seconds. The higher rates therefore add pgbench on the gateways.
- **A leader failure at that load** stalled commits for about 1 s, but the new leader served below the offered rate for 5 s more, probably
  because its JIT had never run the sequencer. Latency reached 3.4 s, and recovered after 22 s, during which a worker was killed too.
- **Expiry** keeps the table at its size, but with at most about one DELETE per second, of 400,000 rows or more, instead of four smaller ones. The generator
  keeps its schedule of four, so the reported expiry latency is its own backlog.
- **Hold writers** at the default interval of 10 ms only measure their own backlog here, because an update takes over 20 ms. At 100 ms, their p99 during
  the sweep was 1.2 s; this was not profiled.
- **The join view** takes 40 s to store a sweep under load. Its maintainer is one thread, and is bound by CPU.
- Throughput at 3, 6, 12 and 24 workers was not measured.

## Many nodes on one machine

The question was whether any cost grows with the square of the node count. 15 and 57 nodes ran the same `freight` load (commit 9330df4; the manual has
the table). The machine was shared, at a load average of 120 to 205, so only counts and CPU time mean anything. Only the number of connections is quadratic. The cost
that matters is linear per statement: an index read asks one worker of every group of three, so adding workers does not reduce a worker's share of index reads.
Global indexes would remove that, and make every write of an indexed column touch two more partitions. They were not built.

## Batching calls to the leader

At 24 workers and 105,000 UPDATEs/s the sequencer thread was 30% busy, but the leader received 46,000 packets/s. Its tunnel is one thread, and
a TCP handshake with it took 6.7 ms, against 4 ms with a follower. Each gateway wrote its commit requests nearly one by one.

A fixed delay would cost a lightly loaded cluster its whole length. `CallBatcher` instead writes when the unsent calls are a fraction of the unanswered ones, which by Little's law takes
that fraction of their response time, and at the latest a fixed interval after the previous write. UPDATEs/s with pgbench on eight further machines:

| Rule | Sessions per worker | Without | With | Packets/s into the leader |
|---|---|---|---|---|
| An eighth, 2 ms; different builds | 128 | 105,000 | 112,000 | 46,000 to 32,000 |
| A quarter, 4 ms | 32 | 41,600 | 43,200 | 38,000 to 31,000 |
| A quarter, 4 ms | 128 | 106,000 | 122,000 | 48,000 to 25,000 |
| A quarter, 4 ms | 256 | 163,000 | 173,000 | 40,000 to 20,000 |
| **The same, from 32 unanswered calls**; three alternating runs with another leader | 256 | 144,000, 136,000, 149,000 | 161,000, 153,000, 146,000 | 37,000 to 18,000 |
| The same on 3 workers | 256 | 40,100 | 40,900, 42,100, 41,900 | |

The gain is about 7%, and one of the three pairs shows none. Halving the packets gained less than expected, because most of the latency is four round trips of the tunnels.
The threshold of 32 calls means that a lightly loaded connection never waits. Loopback connections are exempt: the effect there could not be measured on the shared machine.
No test therefore sends batched calls over a socket; `CallBatcherTest` covers the rule, and the verified runs on separate machines the rest. Responses need no batching, because one log entry completes many.

## Scaling with the number of workers

The first series measured the clients. With pgbench on one machine per three workers and 256 sessions per worker, the medians were 41,900, 60,700, 95,600 and 153,000 UPDATEs/s at 3, 6, 12 and 24 workers.
At 6 workers a statement spent 12.8 ms in its commit and 25 ms in all, and each client's tunnel was saturated at about 30,000 requests/s. The manual's series runs pgbench on each worker's machine instead.

| Workers | CPU of a worker's machine per UPDATE, pgbench included | Packets that it receives per UPDATE | Log commit | Sequencer thread busy |
|---|---|---|---|---|
| 3 | 160 µs | 0.05 | 3.5 ms | 19% |
| 12 | 300 µs | 0.5 | 7.8 ms | 39% |
| 24 | 340 µs | 0.9 | 8 to 11 ms | 61 to 66% |

Three workers hold every partition and read locally. With more, a share of 1 - 3/N of the reads crosses the network, and fewer of them share a packet. That explains most of the
shape of the curve, for reads too; the rest is steal. Routing a session to a gateway that holds its key would remove it, but a PostgreSQL client cannot choose its connection by key.

The sequencer thread spends 3.0 µs per UPDATE at 214,000/s, so it would saturate at about 330,000/s. Of its time, 40% appends, 15% looks for conflicts and 8% probes for duplicate ids.
The leader's network threads use 0.9 cores together: 28% decode and dispatch requests, and 28% write responses.

## Full scale again: the machines

Most of the variation between runs was CPU steal. It ranged from 0 to 3.9 cores of 8, differed between machines, and moved within minutes. A tunnel is one thread,
so steal on the leader's machine directly cuts the log's bandwidth.

| Leader's machine | Steal, cores | Load | Sent, MB/s | Log commit | Result |
|---|---|---|---|---|---|
| A | 0.5 to 1.2 | COPY | 67 to 98 | 63 to 103 ms | 570,000 rows/s; abandoned |
| B | 0.1 | COPY | 192 | 19 ms | 1.27 million rows/s |
| C | 0.2; 1.2 and 2.0 in other runs | 6,000 corrections/s | 75 | 58 ms | Correction p50 / p99 80 / 169 ms; ingest fell behind; a sweep took 46 s |
| B | 0.2 | The same, and the expiry that the previous run had left | 148 | 18 ms | 55 / 148 ms; a sweep took 7.1 s |
| D | 1.0 | 6,000 corrections/s | 64 | 80 ms | p50 93 to 179 ms; ingest fell behind |
| B | 0.1 | The same run, after a change of leader | 139 | 7 ms | 37 / 91 ms |

The three runs in this table verified. For the manual's runs, the log replicas and the generator were moved to machines with little steal; the workers' machines were not chosen, except that one with 2.6 cores of steal was replaced.

A wrong guess: after the slow load, the replicator was suspected, because a third of its time went into reading entries back from disk. The socket statistics showed instead that the bytes
waited in the leader's send queue, and the same build was 2.2 times as fast with another leader.

**Staging depends on the log's latency.** An entry takes one chunk of 256 KB and two entries are in flight, so at a log commit of 18 ms all stages together get 28 MB/s. Expiry needs about half of that. With a backlog, single DELETEs took 45 s, and
at 58 ms a sweep that shared the log with them took 46 s. Allowing eight entries in flight, at least 2 ms apart, raised the entries from 276 to 445/s and took the correction p50 / p99 from 37 / 91 to 31 / 82 ms. That was one pair of
13-second intervals, because steal spoiled the others, and its effect on one machine was not measured. It was not adopted, and is the next thing to try.

**Release 0.1.0 had a lower median at 6,000/s** (22 ms, against 34 to 37 ms now), on 18 workers and other machines. The two builds were not run alternately, so a regression is not excluded. At the higher rate the gain is clear:
48,000 corrections/s with 210,000 events/s then, without the further reads and pipelines, and 60,000/s with about 265,000 now.

## 60,000 corrections per second

The first attempt raised the load in steps, with 1,000 pipelines/s throughout and a leader on a slower processor. Its tunnel thread was 83% busy before the first step. The run verified.

| Offered corrections/s | Committed | Events/s | Log commit | Sequencer thread busy | Leader's tunnel thread busy |
|---|---|---|---|---|---|
| 20,000 | 20,000 | 278,000 | 49 ms | 49% | 86% |
| 40,000 | 40,000 | 225,000 | 43 ms | 70% | 88% |
| 60,000 | 50,000 | 154,000 | 27 ms | 83% | 89% |

In the last step, checking and folding took 67% of the sequencer thread: 27% by row, 23% as a whole, and 16% to find out whether a request conflicts. Appending took 20%. Network interrupts that arrived on its core account for 12% across these.
The 64 to 79% of the manual's runs is more than twice what `SequencerBenchmark` gives for the full target. The likely causes are those interrupts, steal, and snapshots that are about 80 ms old instead of 15, so that 21,000 requests per second fold; they were not separated.
In a cluster on these machines, one sequencer thread therefore does **not** have twice the full target in reserve, although the tunnel saturates first.

The failure in the manual's first run at this rate was a mistake. Each log replica killed itself if it led at a given time, and the successor was elected in 0.3 s, before its own check. Two of three replicas died, and nothing committed for 86 s, until both had restarted.
Service resumed a second after that. The generator looked up 2,335 unknown outcomes, and the run verified. pgbench aborted, as it does not retry.

## The soak

Nothing grew in an hour, so nothing was changed. The disk did rise by about 0.6 GB per worker in 40 minutes. Summing the runs of each keyspace in sampled manifests attributed 0.5 GB to the two tables that the workload only appends to; the other keyspaces showed no trend
beyond their merges. The soak had to start before the last changes to merging and staging landed, and does not cover them.

## Left open

- Entries in flight, as above.
- The leader feeds 6 of the 24 workers, which is about a quarter of what it sends. Feeding none would relieve its tunnel, at the cost of lag on those workers and load on the followers. Not tried.
- A restarted worker had tens of thousands of major page faults although its files fit in memory, and look-ups then left the event loops: their pool used 0.3 to 0.7 cores per worker. The cause was not found.
