# Conflicts and catch-ups by keys, at any size of a batch

## The problem

Each layer of the commit path replaced a large set of keys by a range or by the whole table, and random keys span their table. A batch then caught up on all ingest ([K550](bug-k550-batch-catches-up-on-unrelated-rows.md)), and conflicted with every other batch ([K551](bug-k551-disjoint-batches-conflict.md)).

## The design

One structure, `KeySummary`, holds a growing set of keys: first the keys, then their 64-bit hashes, and past 2^20 hashes their range. Its condition always selects at least the keys that were added, which is all that correctness needs.

| Layer | Method |
|---|---|
| Join | Past its limit on keys it drops the right rows, but goes on reading through the same scan, which tracks the keys. It reads the whole input only after 2^20 look-ups |
| Scan | Keeps exact keys while the join keeps rows, because a change of a key that was never loaded would corrupt them. For look-ups a superset is harmless, so it then bounds its memory by hashing |
| Read of changes | `KeyChangeReader` sends the keys, and each worker probes them or scans its history, whichever is less. For more than 16,384 keys it first asks for an estimate. If the changes are under a quarter of the keys to send, it lists the changed keys and reads those in the set |
| Commit request | Reads of more than 1,024 keys travel as `KeyHashes`, a sorted array that the leader searches without decoding it |
| Tail | The high half of a hash is the 32-bit hash that the ring already has, so the sequencer probes the ring or scans its slots, whichever is less, and confirms a match with all 64 bits |
| Staged commit | Carries the hashes of its primary keys and unique columns. Two sorted arrays intersect by exponential search |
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

## What remains

In the order in which it should be done:

1. **A write whose join is driven by a scan of a table,** such as an upsert from a staging table ([K785](bug-k785-scanned-join-catches-up-on-all-rows.md)), restarts in `ParallelJoinNode` after 1,024 to 16,384 rows. It then catches up on all changes of the joined table, and its helpers may read that table whole. Let the helpers add their look-up keys to a `KeySummary` of the resumed scan.
2. **A right input that is more than a filtered scan,** such as an aggregate by key or another join, still resumes on all keys past the join's limit. One without an index is still read whole.
3. **A staged commit has no hashes** for indexes that are not unique, for computed keys, or for rows that workers evaluate, unless they were read by primary key. Readers by such keys get a mismatch and one cheap catch-up. Workers could return the hashes with each page.
4. **Past 2^20 keys** a statement counts as a range again. Several ranges, or hashes for each partition that workers check, would remove that limit.
5. **A query in a transaction that writes** tracks all rows once one of its keys has changed, because it resumes without state.
6. **A foreign key whose columns are in another order than their index** copies its keys for each catch-up.
7. Nothing bounds the number of statements that catch up at once, and none of this has run on separate machines or at 400,000 rows/s.
