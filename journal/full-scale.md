# Full scale on separate machines

The goal was `freight` on 300 million shipments and 300 million events, with 400,000 events/s, at 6,000 and then 60,000
corrections/s. [The last section](#the-figures-of-020) has the setup and the figures that the manual of 0.2.0 gave, and
[separate-machines.md](separate-machines.md) the work after it. Unless stated otherwise, each figure here comes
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

## The figures of 0.2.0

### The machines

They are AMD EPYC virtual machines with 4 GiB per core, and TLS is on every connection.

- The network runs through one tunnel thread per machine, on the machine's own cores. An idle round trip takes 1.5 to 3.5 ms, and one to a busy leader 6 to 9 ms.
  A correction needs four, so **the target p99 of 10 ms cannot be met on this network**.
- The hosts are shared. A worker lost 0.7 of its 8 cores to steal on average, and up to 2.9. The log replicas and the generator of the full-scale runs were chosen for low steal;
  with other leaders, the median latency was up to five times as high and ingest fell behind.
- Heaps are fixed, with `-XX:+AlwaysPreTouch` and `-XX:+UseTransparentHugePages` (`shmem_enabled=advise`), because these machines provide untouched memory slowly.

### Full scale

24 gateways and workers, 3 log replicas and 1 generator have 8 cores each. Nodes have heaps of 8 GiB, and there are 48 partitions with 3 replicas.

```sh
bin/tidemark workload init freight --url "$URL" --scale 10 --load-sessions 48
bin/tidemark workload run freight --url "$URL" --ingest-rate 400000 --warmup 40 --duration 40 \
  --hold-interval 100 --after-sweep 65 --latency-csv latency.csv
```

The load of 610 million rows with indexes and views took 421 s, or 1.45 million rows/s (one run, commit ec04ada). A worker then holds 4.5 GiB of files.

#### 6,000 corrections per second

Each run also has 400,000 events/s, expiry, 6,000 reads/s, 100 pipelines/s and three views, and each verified. Latencies are p50 / p99 / max in ms.

| | 2,500 sessions, run 1 | 2,500 sessions, run 2 | 10,000 sessions | Target |
|---|---|---|---|---|
| Correction, steady | 37 / 98 / 221 | 34 / 77 / 240 | 48 / 117 / 283 | p99 10 |
| Correction, during the sweep | 43 / 98 / 222 | 31 / 79 / 116 | 48 / 110 / 194 | p99 20, max 250 |
| Update of a hold, 600/s, during the sweep | 40 / 116 / 229 | 30 / 84 / 113 | 46 / 116 / 184 | p99 20, max 250 |
| Read by key, steady | 35 / 95 / 243 | 34 / 77 / 215 | 46 / 116 / 283 | |
| Read of a view, steady | 45 / 115 / 268 | 41 / 94 / 248 | 60 / 156 / 285 | |
| Ingest of 200 events, steady | 83 / 191 / 383 | 78 / 157 / 330 | 108 / 240 / 379 | |
| Sweep of 5 million holds | 5.5 s | 6.9 s | 8.3 s | 5 s |

Run 1 is at commit 5465925 and the others at abd1ff8, with shorter phases. Expiry keeps the table at its size, but with less than one DELETE per second instead of four, each correspondingly larger.

Run 1 ended with a SIGKILL of the leader, and 22 s later of a gateway and worker. After each, corrections waited up to 1.2 s. None failed, and 121 unknown outcomes were looked up.

![Correction latency through a sweep and two failures](full-scale-latency.svg)

#### 60,000 corrections per second

One generator saturates its tunnel with the load above. It therefore adds only pipelines, up to 1,000/s, and pgbench on each gateway's machine offers 54,000 further corrections and 54,000 further reads per second,
with the same statements and distribution. That makes 10,000 writing and 7,500 reading sessions. **The results of pgbench are not checked**, and its UPDATEs leave `version` alone so that the generator's checks hold; those passed in both runs.

| Commit abd1ff8 | Run 1 | Run 2 |
|---|---|---|
| Corrections committed per second | 59,700 | 60,000 |
| Reads per second | 58,200 | 58,600 |
| Events per second, of 400,000 offered | 274,000 | 259,000 |
| The generator's corrections, steady, ms | 94 / 279 / 565 | 105 / 268 / 479 |
| The same during the sweep | 97 / 311 / 721 | 104 / 272 / 479 |
| Update of a hold during the sweep, with the writer's backlog | 235 / 12,780 / 18,219 | 219 / 6,685 / 8,126 |
| Sweep | 17.4 s | 10.0 s |
| Sequencer thread busy | 64% | 79% |
| A worker's machine busy, with pgbench | 5.5 cores | 5.5 cores |
| The leader receives / sends, MB/s | 85 / 167 | 84 / 164 |

Run 2 ended with a SIGKILL of the leader, and 25 s later of a gateway and worker. The generator's corrections waited up to 1.9 s after the first and 0.7 s after the second, and none failed.
The new leader's machine was slower, and committed only 31,000 to 47,000 corrections/s for the rest of the run.

#### The limit

| Resource | Use at 6,000/s | Use at 60,000/s | Most that was seen |
|---|---|---|---|
| Leader's tunnel, both directions | 175 MB/s, 30,000 packets/s | 250 MB/s, 40,000 packets/s | 294 MB/s in a bulk load; 90 MB/s with one core of steal |
| Generator's tunnel | 58,000 packets/s | 63,000 packets/s | About 70,000 packets/s |
| Log commit | 9 ms | 10 to 13 ms | |

The whole target would take about 300 MB/s through the leader, which sends each entry to two followers and feeds a quarter of the workers. Both tunnels are near their limit, so requests queue in them.
Ingest is the first to fall behind, because its 320 sessions need a batch to take less than 160 ms.

### Throughput by number of workers

Workers have 4 cores and are also gateways. Each machine runs pgbench against its own gateway, with 512 sessions and prepared statements, on uniform keys of a table of 30 million rows.
The three log replicas have 4 cores for 3 and 6 workers, and 8 for more. A figure is the median and the range of three runs of 7 s (commit ec04ada with call batching). The sum of the updated
column matched the acknowledged UPDATEs at every size; the results of the reads were not checked.

| Workers | Point UPDATEs/s | Of linear | Point reads/s | Of linear | Sequencer thread busy |
|---|---|---|---|---|---|
| 3 | 59,000 (53,000 to 65,000) | | 62,000 (45,000 to 71,000) | | 19% |
| 6 | 68,000 (61,000 to 74,000) | 58% | 108,000 (99,000 to 116,000) | 87% | 22% |
| 12 | 120,000 (120,000 to 131,000) | 51% | 169,000 (167,000 to 175,000) | 68% | 39% |
| 24 | 214,000 (197,000 to 220,000) | 45% | 294,000 (293,000 to 308,000) | 59% | 63% |

**This misses the goal of 80% of linear.** Three workers hold every partition and read locally; with more, most reads cross the tunnels, which doubles the CPU time per statement.
From 6 to 24 workers, UPDATEs reach 78% of linear and reads 68%. The workers' machines are about equally busy at every size, and the leader's is not full, so the log is not yet the limit. The leaders of the 6 and the 12 lost much time to steal.
At 24 workers the leader receives 62 MB/s and sends 108 MB/s, and an entry commits in 8 ms. By extrapolation, its [sequencer thread](../docs/commit-path.md) is full at 330,000 UPDATEs/s.

### One hour of load

Three gateways and workers (8 cores, 8 GiB heaps) and three log replicas (4 cores, 3 GiB heaps) ran `freight` at scale 0.5 for 59.5 minutes, and it verified: 3,000 corrections/s, 20,000 events/s,
expiry, and 15 sweeps of 2.5 million rows. Outcomes had the default retention of 600 s. This is one run, at commit 81659bb, before staging and merges were paced.

```sh
bin/tidemark workload run freight --url "$URL" --scale 0.5 --warmup 30 --duration 150 --sweeps 15 --after-sweep 215 --hold-interval 100
```

Each node was sampled every 20 s, and collected its whole heap every minute (`-XX:ZCollectionIntervalMajor=60`). Ranges cover all samples of three nodes.

| | Minutes 10 to 20 | 30 to 40 | 50 to 60 |
|---|---|---|---|
| Worker: heap after collection, MiB | 442 to 1,318 | 414 to 1,404 | 442 to 1,352 |
| Worker: resident memory, with the heap and mapped files, GiB | 9.9 to 10.4 | 9.9 to 10.4 | 10.1 to 10.4 |
| Worker: open files | 639 to 643 | 639 to 642 | 639 to 643 |
| Worker: disk, GB | 2.9 to 3.8 | 3.3 to 3.9 | 3.6 to 4.2 |
| Of that, the two tables that only grow, MB | 109 to 224 | 351 to 468 | 592 to 710 |
| Of that, outcomes, MB | 128 to 210 | 152 to 199 | 156 to 208 |
| Log replica: heap after collection, MiB | 138 to 502 | 140 to 498 | 130 to 644 |
| Log replica: resident memory, GiB | 3.2 to 3.3 | 3.2 to 3.3 | 3.2 to 3.3 |
| Log replica: retained log, MB | 75 to 293 | 72 to 288 | 81 to 306 |
| Correction p50 / p99 of the median second, ms | 12 / 24 | 12 / 24 | 11 / 20 |

The two rows below the disk are extrapolated from 2 of one worker's 12 partitions. Nothing grows except the tables `reroutes` and `dispatch_orders`, from which the workload never deletes.
A sweep took 1.8 to 2.4 s, and the correction p99 during the sweeps was 358 ms.

### Many nodes on one machine

`cluster start --nodes 57` and `--nodes 15` each ran `freight` at scale 0.05 with a sweep, and verified (one run each, commit 9330df4). The nodes had heaps of 512 MiB and only the
C1 compiler, and the 32-core machine was overloaded by other work, so latencies are left out.

| | 12 workers | 54 workers | Grows |
|---|---|---|---|
| Idle worker, cores | 0.10 | 0.09 | Not at all |
| Idle leader, cores | 0.28 | 0.48 | By 0.005 per node |
| Sockets of the leader | 59 | 227 | By 4 per node |
| Sockets of a worker, idle / under load | 12 / 66 | 12 / 219 | By 4 per node under load, so quadratically in all |
| Feed from the log replicas, MB/s | 1.0 | 1.3 | Slightly: a worker gets only its partitions |
| CPU of the feed threads per entry, all log replicas | 1.2 ms | 2.6 ms | By one response per worker |
| Read requests per second, all workers | 1,500 | 3,600 | An index read asks one worker of every three: 4, or 18 |
| All workers under load, cores | 4.5 | 12.0 | |

## The figures of an early build of 0.3.0

These are from before staging by reference, the warm-up of followers and a replication thread for each follower.

### The machines

24 gateways and workers, 3 log replicas and 4 generators have 8 cores each. Nodes have heaps of 8 GiB, there are 48 partitions with 3 replicas, and TLS is on every connection.

- The network runs through one tunnel thread per machine, on the machine's own cores. An idle round trip took 2.3 to 4.8 ms, and 2.8 ms at the median.
- The virtual machines share their hosts, and their speeds vary by up to a factor of 2. The leader lost 0.1 to 0.6 cores to steal.
- Heaps are fixed, with `-XX:+AlwaysPreTouch` and `-XX:+UseTransparentHugePages` (`shmem_enabled=advise`), because these machines provide untouched memory slowly.

```sh
bin/tidemark workload init freight --url "$URL" --scale 10 --load-sessions 48
bin/tidemark workload run freight --url "$URL" --ingest-rate 400000 --warmup 50 --duration 25 --hold-interval 100 \
  --generators 4 --generator-index 0 --run-name first   # and 1, 2, 3
```

The load of 610 million rows with indexes and views took 421 s. The figures of 0.3.0 are of a build from shortly before that release.

### 6,000 corrections per second

Each run also has 400,000 events/s, expiry, 6,000 reads/s, 100 pipelines/s and three views, and each verified. Latencies are p50 / p99 in ms. L is the median of a correction
without load. The run of 0.2.0 was on other machines of the same kind, with one generator, so part of the difference is the machines'.

| | 0.3.0, run 1 | 0.3.0, run 2 | 0.2.0 | Target |
|---|---|---|---|---|
| L; a read by key without load | 14.1; 10.1 | | 12.2; 11.7 | 3.5 and 3.2 round trips |
| Correction | 22 / 69 | 21 / 71 | 76 / 266 | 1.25 L / 2 L |
| Correction during the sweep | 41 / 96 | 37 / 88 | | p99 3 L |
| Update of a hold, 600/s, during the sweep | 40 / 99 | 36 / 88 | | p99 3 L, at 6,000/s |
| Read by key | 22 / 79 | 21 / 72 | | |
| Ingest of 200 events | 55 / 141 | 52 / 133 | 19 s behind | keeps up |
| Sweep of 5 million holds | 4.6 s | 4.5 s | 25.7 s | 2.5 s |
| The leader receives + sends, MB/s | 26 + 70 | | 66 + 128 | |
| Its tunnel thread; its sequencer thread busy | 62%; 34% | | 74% | under 40% each |

Expiry keeps the table at its size, but with fewer and larger DELETEs than the four per second that the generator schedules.
With 9 workers and half of the ingest, where the leader's network has room, the two releases have about the same latency, and 0.3.0 has the higher p99.

| Fault under load, one run each | Longest correction |
|---|---|
| SIGKILL of the leader | 1.1 s; the median is normal 2 s later |
| SIGKILL of a gateway and worker | 0.8 s |
| All gateways cut off from only the leader (9 workers, 2,000 corrections/s) | 0.4 s |

### 60,000 corrections per second

With `--correction-rate 60000 --sessions 10000 --read-sessions 7500`, one run of 35 s committed 60,000 corrections/s at 100 / 401 ms, served as many reads, and verified.
Ingest fell 11 s behind. The limit is the [sequencer thread](../docs/commit-path.md), which was 93% busy; the leader's tunnel was at 61%.
