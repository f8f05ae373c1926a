# Combined look-ups

This continues [the read path](read-path.md) and [the worker's costs](worker-costs.md).

## Problem

In the peak mix a fifth of the reads are of views, and they cost more than all reads by key. The profile was flat, and the code ran with cold caches, about ten times slower than in a loop. So the number of
distinct methods and messages per read counted. Each request carried expression trees, which the worker decoded and compiled, and it planned the read again for each partition. The gateway kept three sets for each partition.

On 24 workers, 350,000 statements/s made 670,000 calls/s. No machine was out of CPU time, but a hop took 3.5 to 4.4 ms instead of 1.3, because of the packets.

## Options

| Option | Verdict |
|---|---|
| **A flat request that names a keyspace and a key, and that a worker may decline** | Chosen. Paging, errors and memory limits stay in the paged read, so the new path has none of them |
| **One call for the look-ups of a loop's turn; with many groups, for those of the gateway in a part of a round trip** | Chosen. A gateway sends about 8 packets per round trip, or one to each group every 2 ms if that is more |
| Readers of one view at one timestamp share a call for all groups | Not built. At the peak day a gateway has one or two reads of a view per timestamp, over 500 groups |
| Cached groups that the write tracker validates | Not built. A group changes over 200 times a second, and a gateway reads it about twice |
| The same for index values | Not built. The leader would have to decode rows, and by calculation only 35% of the reads of `held_shipments` would hit |
| Reading a view at a guessed later timestamp while the leader is asked | Not built. A worker gets an entry about one round trip after its commit, so the read would wait there instead |
| Evaluating small joins and groups without a dataflow | Not built: a second implementation of five operators for an estimated 1.5% of the CPU time. Three sites that bound, compiled and hashed expressions for each read were fixed instead, and not measured apart |
| Merging the partitions' index entries for a page in index order | Not built. By calculation, on 12 partitions a page of 50 rows now looks up about 160 rows, and would look up 50. It cannot cost what a read by key does |
| Timestamps in rounds of 1 or 2 ms for sessions with a long think time ([patch](read-timestamps-rounds.patch)) | Rejected; see below |

The look-ups that may wait for their worker have a separate call. The gateway tells them apart by the frontier in that worker's last response.

The first version declined every look-up while the worker had page faults, and each decline makes 32 reads skip the attempt. A quarter of the reads then took the old path. Such a batch now runs in a pool.

A look-up is hedged at about the 97th percentile of the latency, and after at least 1 ms, instead of at four times the mean and at least 3 ms. A read of eight groups meets the slowest 1% of one worker in 8% of its executions.

## Measurements

Switches in one warm cluster of nine nodes on an otherwise idle machine with 32 vCPUs: the peak mix, 7.5 million shipments, 5 s for each arm, in the order A B C D D C B A. Latencies are medians of each second's p50 / p99, in ms.
"Paged" has no speculative reads either, because those are now look-ups. The runs verified.

| 8,000 corrections/s; steal at most 0.1 | Cores of gateways and workers | Of the log | Correction | Read by key | View |
|---|---|---|---|---|---|
| Paged | 16.0; 15.2 | 3.0; 3.4 | 19 / 66; 13 / 55 | 10.8 / 53; 8.0 / 50 | 14.7 / 61; 10.9 / 55 |
| **Look-ups** | 14.7; 14.2 | 3.4; 3.5 | 13 / 55; 9.8 / 54 | 6.2 / 42; 5.0 / 41 | 10.0 / 56; 7.9 / 53 |
| And rounds of 1 ms | 15.1; 14.3 | 3.1; 3.4 | 14 / 61; 8.5 / 45 | 8.3 / 51; 5.5 / 37 | 11.3 / 59; 7.6 / 43 |
| And rounds of 2 ms | 14.3; 14.1 | 3.1; 3.2 | 11 / 47; 11 / 60 | 7.5 / 43; 7.0 / 48 | 10.2 / 48; 9.5 / 58 |

At 5,000/s, with a steal of up to 3.5 cores, the paged arms used 14.0 and 14.5 cores and the look-ups 13.8 and 13.9, and no difference in latency exceeded the noise. A run at 6,500/s lost up to 15 cores to steal, and decides nothing.

The guess that rounds would save a tenth of the CPU time was wrong. **The nodes use about the same 14 cores at 5,000 and at 8,000 corrections/s**, because busy loops form batches by themselves, and the p99 is far above 20 ms while a quarter of the machine is idle.
So the CPU time per read does not set the capacity at that limit.

### Point reads

pgbench with prepared statements and 12 threads, a million rows, three nodes beside one PostgreSQL 18 server, 3 s for each arm, three runs. The figures are thousands per second. Steal was 0.07, 0.36 and 0.43 cores.

| | 32 sessions | 256 |
|---|---|---|
| Paged | 132, 126, 112 | 288, 271, 270 |
| Look-ups | 142, 125, 132 | 300, 278, 260 |
| Without polling | 85, 77, 77 | 297, 276, 276 |
| **Polling on loops with up to 64 sessions instead of 8** (the code has 32) | 142, 133, 132 | 342, 314, 298 |
| One timestamp call in flight per loop instead of two | 135, 130, 118 | 287, 246, 257 |
| PostgreSQL | 185, 172, 164 | 205, 174, 174 |

That is 0.77 to 0.80 and 1.7 to 1.8 times PostgreSQL's rate. But pgbench appears to limit PostgreSQL there. **Through JDBC (`workload compare`) both goals are missed**, with a steal of 0.5, 0.4 and 0.02 cores:

| Thousands per second, three runs of 3 s | Tidemark | PostgreSQL | Ratio (goal) |
|---|---|---|---|
| 32 sessions | 110, 114, 141 | 491, 492, 529 | 0.22 to 0.27 (0.5) |
| 256, the second run on each cluster; the first | 231, 225, 282; 167, 204, 239 | 424, 415, 473 | 0.54 to 0.60 (1); 0.39 to 0.50 |

With 32 sessions the median is 0.2 ms against 0.06, so [the floor](read-path.md#the-floor) of four hops against two allows 0.5 only without any work. With 256 the profile is flat, and mostly sockets and the session's protocol.

### The steady p99

`freight` with 6,000 corrections and reads per second on 6 million shipments, without steal: six intervals of 6 s for each arm in three runs, which verified. Times on the gateway are from temporary histograms.

| p99, ms | Hedging at the 97th percentile | At four times the mean |
|---|---|---|
| Read by key at the client (goal 3), median of the seconds | 4.1, 3.2, 3.0, 2.8, 3.0, 3.2 | 6.4, 3.4, 3.4, 2.9, 2.7, 2.9 |
| On the gateway | 2.1 to 2.6 | 2.1 to 4.1 |
| Its timestamp alone | 1.6 to 2.3 | 1.6 to 2.9 |
| Look-up of a key that was written in the last 5 ms (12% of the reads); of another | 2.3 to 2.9; 0.9 to 1.3 | 2.9 to 4.1; 0.9 to 2.3 |

The earlier hedge shortens the slowest look-ups, but **shows no gain at the client**. The timestamp, whose median is 0.3 ms, makes most of the tail, and is the next thing to trace.

### One worker

`WorkerBenchmark`, 12 partitions, one run on four busy cores, in µs of CPU time. It omits the codecs and the calls, where most of the saving is.

| | Paged | Look-up |
|---|---|---|
| By key | 3.6 | 3.4 |
| Index value with 20 rows; without rows | 79; 19 | 65; 10 |
| One prefix of an aggregate, 4 groups | 64 | 53 |

**The goal that these cost about what a read by key does is missed.** Each partition has its own layers, so the floor is about 1 µs for each partition without rows, 4 µs for each with groups, and a read by key for each row. Only one structure for all partitions of a worker would lower it.

## Maintaining the aggregates

`freight` has no hidden table, so its views cost only the apply thread: 0.48 of 22 cores in the peak mix, of which accumulating took 0.29 and the memtable 0.19. `PlainAccumulator` computes counts and integer sums from the encoded rows.
Applying a row, with its table and index, took 1.82, 1.44, 1.40, 1.20, 1.57, 1.53 and 1.73 µs before, and 1.34, 1.68, 1.12, 1.53, 0.99, 1.34 and 1.49 after, alternating in the same benchmark: **11% less, with overlapping ranges**.

## On separate machines

With 300 million shipments, 12 dedicated workers and 18 gateways, each of 8 cores, a worker's packets fell from 35,000 to 6,000 per second. Reads then saturated at about 200,000/s: a look-up took 25 to 45 µs, and
some workers' three event loops used 2.4 cores while three others were idle. A node that is only a worker now has twice as many loops. With six loops, one step of 12 s under heavy steal nearly kept up with 300,000 reads/s, against 225,000 with three. Three quarters of the look-ups' time went to indexes and aggregates.

## Rules and constants at b39bb77a

With the timestamp, the leader sends the hashes of the keys that recent entries wrote to the tables that the gateway queries. From them `WriteTracker` knows since when
a key or a table is unchanged. The result is the same at every timestamp from then on, so:

- A worker answers at the latest such timestamp that it has applied. A read waits only for entries that may have changed its rows.
- A look-up of one primary key on another node starts before its timestamp is known. It is repeated if the key turns out to have changed.

DDL, the commit of a stage and a new leader count as changes of every row. A query for the columns of one primary key runs without a dataflow.

A small read by equality, of a table, an index or a stored aggregate, is a *look-up*: it names a keyspace and a key, and the gateway applies the filter.
The concurrent look-ups of an event loop share one call to each worker; those that may have to wait for the worker to apply an entry share another.
With four or more groups of workers on other hosts, all look-ups of a gateway share the calls, and wait for them for at most 2 ms.
A worker declines a look-up of more than 256 entries or 16 KiB, and the gateway then reads in pages.
