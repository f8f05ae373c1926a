# Staging by reference

## Problem

A DELETE sent every row from a worker to the gateway, to the leader, to the log replicas and to three workers that already had it. At full scale
the expiry was 38% of an event's log bytes, and the sweep competed with corrections for the leader's network.

## What the log stores

| Option | Why not, or why |
|---|---|
| The statement and its snapshot | Every later release would have to evaluate every function as this one does, defects included |
| A frozen subset of predicates | A second evaluator, and a sweep with one function call would lose the gain. One record would also be unbounded work, which a checkpoint either waits for or must hold history for |
| The primary keys | No index is needed, but it still grows with the rows, and every row is a random look-up |
| For each page of the existing scan: a key range, a bitmap and a checksum | Chosen. It depends only on the stored encodings of keys and rows, so any predicate qualifies, and so do the old rows of any UPDATE |

The price is a fourth read of each row: one replica evaluates the statement, and all three derive the chunk. In return a reference is a
chunk that is materialized late, and the rest did not change. Batches stay bounded at 4 MiB, checkpoints hold ordinary runs, the catch-up cancels
rows as before, and the checksum is in the record, so a replay years later is verified too.

Safety rests on three points, each with a planted bug:

- `since` is a function of the log, so the sequencer refuses a reference below it, and every replica, also one that replays, still has the rows when it applies the record. It retains their layers at that moment.
- A wrong checksum marks the stage and not the replica. My first design treated it as corruption, with which one defect in the derivation would have made all three replicas discard their data. Now the statement fails, and only a commit fails the replica.
- The mark is in the checkpoint. Otherwise a restart would commit a stage that lacks a chunk.

## Rows against references

Separate machines, 24 workers, 300 million rows and 400,000 events/s; one verified run each:

| | Rows | References |
|---|---|---|
| Into the leader, MB/s | 26 | 19 |
| Log to each follower, uncompressed, MB/s | About 42 | 28 |
| Sweep of 5 million rows, s | 4.5 (on other machines) | 1.48 |

One machine with 32 vCPUs, nine nodes, the rates of scale 1, 10 million holds and 3 million shipments; the first sweep after a start, alternating, all verified.
The host delayed the vCPUs by 328, 136 and 3 s in the runs with rows, and by 312, 14 and 15 s in the others, so the first pair shows only that.

| | Rows | References |
|---|---|---|
| Sweep, s | 4.8, 4.3, 3.6 | 5.1, 3.9, 3.8 |
| Correction p99 in it, ms | 83, 38, 35 | 100, 79, 101 |
| Hold writer p99 in it, ms | 3,473, 299, 86 | 3,588, 326, 481 |
| vCPUs that derive and sort, at most | 4.6, 4.1, 4.8 | 7.5, 8.6, 9.6 |

References are the default, because the user's cluster is on separate machines. On one machine they lost: there the log is a memory copy, and
processors are what is scarce. `RequestLimits.getMinReferencedBytes` is the whole switch; rows remain the path of small and selective pages.

## Roofline and profile

CPU time per deleted row, from 2 million rows with two indexes on three nodes of a shared machine:

| Work | µs | Floor |
|---|---|---|
| Scan, evaluation and checksum, once | 0.75 | 0.3 |
| Derivation, three times | 0.67 | 0.3 |
| Sorting into three runs, three times | 1.22 | 0.72 |
| JIT compilers, in a first sweep | 2.8 s in all | |

The profile is flat: no method has more than 4% of its own. On the machine with nine busy nodes the same work took about twice as long.

## The sweep's goals on one machine

The goals are 2.5 s, a correction p99 of 10 ms and a hold writer p99 of 20 ms. The table above misses all three. The steady load already takes
about 18 of the 32 vCPUs, with a p99 of 9 to 11 ms, and a sweep adds about 30 s of CPU time. Doing that in 2.5 s takes 12 more vCPUs, so the latency goals
need a cheaper steady state or a cheaper sweep, and no schedule alone meets them. Two effects showed in the figures of each second:

| Observation | Change |
|---|---|
| The p99 of reads was highest early in the sweep, 117 and 145 ms. Six workers may then have 96 scan and sort threads runnable | While small reads are frequent, a worker uses an eighth of its scan threads and a quarter of its sort threads for stages |
| In the second of the commit, the median update took 8 to 10 ms and the median read 2 to 3 ms. Checkpoints were then syncing the new runs on the log's disk | Under the same condition, write-back keeps the disk busy for an eighth of the time |

They were measured only together, on four cores of a shared machine with three nodes: a DELETE of 1.5 million rows beside 1,200 point reads/s, alternating.

| | Before | After |
|---|---|---|
| Read p50 in the sweep, ms | 10.3, 12.2, 28.7 | 4.4, 9.0, 4.8 |
| Read p99 in the sweep, ms | 153, 122, 327 | 40, 351, 49 |
| Sweep, s | 4.8, 4.2, 3.8 | 4.3, 5.7, 3.5 |

Reads do not wait for the disk, so this shows the first change only; the gain of the second is not measured. `freight` overloaded those cores with either version.
Not tried: range tombstones for an index that the scan follows, which would save one of the three runs, and reusing the scanning replica's chunk.

With both changes, at scale 1 on nine nodes, alternating on one data directory, all verified:

| | Rows | References |
|---|---|---|
| Sweep, s | 4.3, 4.6, 4.5 | 3.6, 4.4, 3.7 |
| Correction p99 in it, ms | 42, 50, 52 | 64, 78, 55 |
| Hold writer p99 in it, ms | 229, 1,384, 1,171 | 2,195, 1,360, 477 |
| Steady correction p99, with the expiry, ms | 14, 24, 18 | 20, 23, 23 |

References now give the shorter sweep on one machine too, and still the higher p99. Choosing rows while all nodes share a host would recover that. We did not,
because every local test and fault campaign would then stop covering references, unless it gave its nodes different host names.

## Wrong guesses

- To make the workers' scan one explicit call, I first evaluated a statement on the gateway until it turned out large, and then started over. The tests that a sweep scans
  each row once failed, rightly. The scan now hands over its page tokens.
- A replica without the scan's index has to find the rows in the table. One scan for each reference would be quadratic, so a batch shares one, and a reference carries bounds of its primary keys.
- An expiry of 160,000 rows took 400 ms on separate machines, in serial round trips. Its catch-up was repeated until one took under 10 ms or was no faster, although it was empty. A linear
  statement now stops after a catch-up of few updates. The gain was not measured.

## Rules and constants at b39bb77a

Every replica already has the rows that a DELETE or UPDATE retracts, so they bypass the gateway and the log. For each page of its
scan, a worker returns a **reference**: the snapshot's timestamp, a range of primary or index keys, a bitmap of the rows in it that
stay, and a checksum of the chunk. Each replica derives that chunk from its own rows. A reference holds no SQL expression, so any
WHERE clause qualifies, and later releases replay it with the same result.

| Staged as rows | Reason |
|---|---|
| New rows, and the keys of unique constraints | Replicas do not have them |
| The first 8,192 updates, and those of the catch-up | The gateway evaluates them |
| A page with under 8 KB of retractions, or that selects less than a quarter of its range | Reading it on each replica would cost more |
| A page from several key ranges, or with an index key of over 1,024 bytes | It is not one range in key order |

| Event | Response |
|---|---|
| The scan ends | The statement waits until one replica of each partition has verified its checksums, and up to 2 s for all others |
| A replica reports a wrong checksum | The statement fails with XX001 and writes nothing |
| A replica finds a wrong checksum only after that | At the commit it stops serving, and recovers like a corrupt one |
| `since` passes the snapshot | The log refuses further references with 72000. A replica retains the rows of earlier ones until it has derived them |
| Restart, empty disk or partition move | A checkpoint holds the derived chunks, and the log replays later references |
| A replica lacks the index | It scans the range of primary keys that the reference names |
