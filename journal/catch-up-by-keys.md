# Conflicts and catch-ups by keys, at any size of a batch

## The problem

Each layer of the commit path replaced a large set of keys by a range or by the whole table, and random keys span their table. A batch then caught up on all ingest ([K550](bug-k550-batch-catches-up-on-unrelated-rows.md)), and conflicted with every other batch ([K551](bug-k551-disjoint-batches-conflict.md)).

## The design

One structure, `KeySummary`, holds a growing set of keys: first the keys, then their 64-bit hashes, and past 2^20 hashes their range. Its condition always selects at least the keys that were added, which is all that correctness needs.

| Layer | Method |
|---|---|
| Join | Past its limit on keys it drops the right rows, and reports the keys of its look-ups to the resumed right input, [on any thread](bug-k785-scanned-join-catches-up-on-all-rows.md). It reads the whole input only after 2^20 look-ups |
| Scan | Keeps exact keys while the join keeps rows, because a change of a key that was never loaded would corrupt them. For look-ups a superset is harmless, so it then bounds its memory by hashing |
| Read of changes | `KeyChangeReader` sends the keys, and each worker probes them or scans its history, whichever is less. For more than 16,384 keys it first asks for an estimate. If the changes are under a quarter of the keys to send, it lists the changed keys and reads those in the set |
| Commit request | Reads of more than 1,024 keys travel as `KeyHashes`, a sorted array that the leader searches without decoding it |
| Tail | The high half of a hash is the 32-bit hash that the ring already has, so the sequencer probes the ring or scans its slots, whichever is less, and confirms a match with all 64 bits |
| Staged commit | Carries the hashes of its primary keys and unique columns, and up to 131,072 updates also those of each index and of its first column. `HashCodeProbe` passes over them with a bitmap of the read |
| First attempt | A transaction without scans makes it before any catch-up, and without a reservation |
| Reservations | Defer a staged commit only if its hashes meet the holder's reads |
| Validation of a stage | Checks the whole stage again if that is smaller than the changes since the last validation |

Hashes past 2 MiB count in the memory of their statement, and give way to the range when memory is scarce, so a large load still streams. A query in a transaction keeps no more than that.

A false match costs one mismatch. Between two sets of a million keys its probability is 2^-24.

Below cluster version 0.6 a request has ranges in place of hashes, and large reads of changes always list the changed keys.

## Options that were rejected, without being built

| Option | Why not |
|---|---|
| A Bloom filter or 32-bit hashes on the sequencer | 16,000 keys against 400,000 changes have 1.5 false matches in 32 bits, so nearly every attempt would fail |
| Always send the keys | The catch-ups of a million keys would not get shorter as the changes get fewer, and would never fit a reservation |
| Keep the keys on workers under a handle | Workers are stateless, so that any replica can answer any page |
| Exact keys in the commit request | The leader would decode up to a million objects for each attempt |

Transactions of many statements, tables or deferred keys have [their own entry](bug-k553-catch-up-repeats-whole-transaction.md).

## Measurements

Three nodes with heaps of about 1.7 GiB shared four cores with the client, on a host with a load of over 100. Steal was at most 0.08 cores.

**Updates caught up beside 60,000 unrelated insertions** were 0 with 1,000, 9,000, 100,000 and 1,000,000 random keys. That held for an upsert from `unnest`, an upsert from a staging table, `UPDATE ... FROM staging` and `IN (SELECT ... FROM staging)`. Each ran once, and its COMMIT took at most 1.2 s.

**Upserts of random keys from 24 sessions,** in rows/s and in CPU time of all nodes for each row:

| Build | 8,000 rows a batch | 9,000 | 100,000 |
|---|---|---|---|
| With hashed keys, before the changes below and those of the workers' layers | 131,000, 128,000 and 134,000; 26 to 31 µs | 69,000, 67,000 and 65,000; 53 to 59 µs | 65,000; 60 µs |
| With all of them | 136,000, 139,000 and 165,000; 24 to 29 µs | 92,000, 123,000, 131,000 and 153,000; 26 to 43 µs | 63,000, 64,000 and 56,000; 58 to 69 µs |

The sizes alternated, starting with 9,000 in the second row, and the compiler was still speeding both up. Against the mean of its two neighbors, a run of 9,000 reached 0.89 and 0.86; it was 0.52 before. **The goal of 0.9 is missed narrowly there, and widely for 100,000 rows, at 0.4.**

For those, the young collector takes 22 µs a row instead of 5, because the groups and the left rows of a statement outlive several collections. With 24 at once they also spill, since they exceed the memory for statements; six at once reached 77,000 rows/s. The catch-up plays no part. Not keeping the left rows of a constant input, and a compact form of the groups that find repeated keys, are the next steps; neither was tried.

On separate machines, 400,000 upserted rows/s were sustained before the early attempt was added, with the ordering thread 21% busy.

- **The early attempt.** A staged batch had every key looked up three times: by its join, by its catch-up, and by the validation of its stage. The sequencer needs no catch-up to rule a conflict out. Skipping it took the look-up threads from 2.1 to 0.6 µs a row, and all nodes from 49 to 42 µs, in one cold run each. A batch that does conflict pays one request more.
- **Its first version lost a conflict.** After the attempt's mismatch, the initial catch-ups followed a pass that had already failed, and a partial pass checks only what has changed since. `CommitSimulationTest` found that before it landed, with seed 61. The planted bug is `catch-up-continues-after-failure.patch`.
- **Summing a small stage** decoded each row into a hash table and a tree, which was 12% of the samples of Java code. It now sorts the encoded rows by key.
- **The ordering thread** searched every staged commit since a request's timestamp for each of its keys, and was half busy at 320,000 rows/s on separate machines. One pass over each commit replaces that. It takes 0.3 to 0.5 µs a row here, where few commits overlap.
- **Not tried:** omitting the validation of keys that the join has found absent. It is 0.7 µs a row, and is also the workers' check of a gateway's changes.

## What remains

1. **Past 2^20 keys** a statement counts as a range again, and catches up on all changes within it. A filter of fixed size would shorten its reads of changes, but its false matches would fail every attempt. Hashes for each partition, which workers check, would remove the limit. Nothing was built.
2. **A right input without an index, a view, or an aggregate over a join** still resumes on all rows past the join's limit.
3. **A staged commit has no hashes** for computed keys, for other prefixes of an index, or for rows that workers evaluate, unless they were read by primary key. Readers by such keys get a mismatch and one cheap catch-up. Workers could return the hashes with each page.
4. **A query with a join that a scan drives,** in a transaction that writes, tracks all rows of the joined table once one of its rows has changed.

In the order in which it should be done:

1. **A write whose join is driven by a scan of a table,** such as an upsert from a staging table ([K785](bug-k785-scanned-join-catches-up-on-all-rows.md)), restarts in `ParallelJoinNode` after 1,024 to 16,384 rows. It then catches up on all changes of the joined table, and its helpers may read that table whole. Let the helpers add their look-up keys to a `KeySummary` of the resumed scan.
2. **A right input that is more than a filtered scan,** such as an aggregate by key or another join, still resumes on all keys past the join's limit. One without an index is still read whole.
3. **A staged commit has no hashes** for indexes that are not unique, for computed keys, or for rows that workers evaluate, unless they were read by primary key. Readers by such keys get a mismatch and one cheap catch-up. Workers could return the hashes with each page.
4. **Past 2^20 keys** a statement counts as a range again. Several ranges, or hashes for each partition that workers check, would remove that limit.
5. **A query in a transaction that writes** tracks all rows once one of its keys has changed, because it resumes without state.
6. **A foreign key whose columns are in another order than their index** copies its keys for each catch-up.
7. Nothing bounds the number of statements that catch up at once, and none of this has run on separate machines or at 400,000 rows/s.

## Comparing keys only in the recent layers

On separate machines, batches of upserts spent 0.5 to 0.9 cores of each worker in `DifferenceReader`, which looked each key up twice in all layers, although almost none had changed.
It now first asks the layers that end after the earlier timestamp. That does not apply to an index, whose entry outlives changes of its row, or across a range deletion, which writes no version;
`ReplicaModelTest` fails without the second exception. On one node with two cores, the look-up threads took 9.5, 9.9 and 7.7 µs for each upserted row, against 14.4, 12.3 and 13.5 before. The third build had other changes too.
