# The worker's cost per read and per row

## Problem

One node with six partitions ran `freight` at scale 0.15, with 1,000 corrections, 6,000 reads and 20,000 events per second. Of 9,327 CPU samples, reads had 1,926, applying 732,
checkpoints 330 and merges 263. A fifth of the reads were scans, and they took twice as long as all look-ups by key, because each sought in every layer of every partition.
Most of those samples were on loads: Bloom words, block indexes, skip list nodes and hash slots. The floor is therefore the number of dependent cache misses.

## Changes

| Change | Intended saving |
|---|---|
| An index run has a Bloom filter of each `ScanPrefix`, and a memtable that is read by prefix has a hash table of them | A layer without the value costs one miss instead of a seek |
| `LayerSummary` holds the sums of an aggregate's immutable layers | Two layers instead of all, without merges that rewrite the retained versions |
| A page adds each group over its partitions | One row for each group in the response |
| Indexes and aggregates decode only their columns, and skip an update of others; integer sums are added in their encoding; the hash slots of a transaction are loaded in one loop | Decoding, and misses that did not overlap |
| A run is written in aligned units of 2 MiB once it has that size | TLB misses. On ext4 with Linux 7.3, a file of 64 MiB was wholly mapped in huge pages when written so, and not at all in units of 256 KiB |
| `EntryApplier` wakes one thread for each 16 KiB that waits, over several entries, and takes part itself | The lag after a burst. Before, only one entry of 128 KiB was divided |

## Measurements

`WorkerBenchmark`, with 12 partitions and 6 million rows, in µs of process CPU. The runs alternated, on four cores of a machine that was running the whole test suite.
"Before" has the worker classes of 128808c4. The load varied between runs, and **the changes were not measured apart**.

| | Before | After |
|---|---|---|
| Apply, per row | 2.35, 2.20, 2.31 | 1.96, 1.52, 2.29 |
| Flush, per row | 1.13, 1.07, 1.14 | 1.07, 0.84, 1.17 |
| Merges, per row | 1.22, 1.01, 1.18 | 1.06, 0.82, 1.23 |
| Read by key | 4.2, 4.2, 4.0 | 4.2, 2.8, 4.2 |
| Index value without rows | 38, 46, 34 | 20, 14, 21 |
| Index value with 20 rows | 90, 86, 76 | 93, 56, 88 |
| One prefix of an aggregate, 4 groups | 168, 146, 122 | 70, 42, 75 |
| First 50 rows in index order | 333, 316, 372 | 296, 210, 332 |
| Steal, % of one core | 9, 1, 17 | 5, 0, 139 |

An earlier pair on a quieter machine, before range deletions were merged, had 2.36 against 1.41 for applying, 4.5 against 2.9 by key, 41 against 16 without rows,
95 against 66 with 20 rows, and 132 against 49 for the aggregate.

So aggregates and absent index values cost about half. **The gains of look-ups by key and of index reads that find rows are within the noise**, and no scan is near a read by key:
it still visits 12 partitions, and looks each row up. The benchmark runs the reads alone, so it omits the requests and responses.

Not measured: the parallel apply, the effect of huge pages on a running cluster, and data larger than memory. There a cached huge page is evicted whole, and one
write-back covers 2 MiB instead of 1.

## What remains

| Profile of the benchmark | Share |
|---|---|
| Aggregate read: collecting and sorting the memtable's keys, whose records miss the caches | A quarter |
| Absent index value: verified Bloom words | A third |
| Page in index order: look-ups of rows | Half |
| Applying: the aggregate | Over half |

## Considered and not built

- **A cache of results by group.** By calculation a group of `freight` changes about three times as often as one replica reads it, so most entries would be stale.
- **Current totals that the apply thread updates.** Two misses for each partition instead of about nine, but more work for every row, and staged commits and catch-ups would have to maintain them.
- **Bloom filters and block indexes on the heap.** About 3 bytes for each row, which exceeds the heap's share for small runs at test scale.
- **One structure for all partitions of a worker.** Replicas recover and move independently, and a request may name any subset of them.
