# Row store: sorted runs or RocksDB

## Problem

A replica has to commit 5 million rows at one instant, read at any timestamp of the last minute, list changes in time
order, and answer a point read in microseconds. The starting design put memory layers, a spilled history and sorted staged
runs over RocksDB. Those parts are already most of a log-structured merge tree, and RocksDB would have been a second one
beneath them, at about 6.5 µs per random access. So the question was whether the runs alone could be the store.

## Options

Both are built. **RocksDB is in commit 35922df**, behind the worker's `Layer` interface and the switch
`-Dtidemark.rowStore=rocksdb` (or `rocksdb-lz4`); the next commit removes it. It follows the starting design: RocksDB holds rows
and indexes as of `since`, and newer versions and staged commits lie above it. It passes `ReplicaModelTest`, restarts included.
It cannot copy a checkpoint to another worker or free a dropped table, and aggregates, history and outcomes stay in runs.

RocksDB had its log off, a shared 2 GiB clock cache, Bloom filters in files and memtables, hash indexes in blocks, batched
writes, file ingestion for large layers, an iterator for ascending gets, and compaction triggered by tombstones. Not tried:
`multiGet` and range deletions.

All figures are from a shared machine with a load average of 70 to 150, so differences below about a third mean nothing.

### One replica

`ReplicaBenchmark`, in ns of process CPU per row or request; three alternating runs. The last column is for the tuning below.

| | Sorted runs | RocksDB | Sorted runs, 0.1.0 |
|---|---|---|---|
| Staged load | 1154, 2488, 750 | 976, 1392, 869 | 1690, 1845, 2261 |
| Its merge, or ingestion | 666, 761, 392 | 1583, 1583, 1035 | 726, 845, 1083 |
| Table scan | 71, 107, 47 | 416, 333, 214 | 71, 59, 83 |
| Index range scan | 190, 190, 119 | 880, 1071, 476 | 142, 190, 238 |
| Read by primary key | 2000, 2366, 1266 | 5433, 6966, 4066 | 1500, 2333, 1600 |
| Read by index | 3700, 4800, 2633 | 15666, 15666, 12933 | 4866, 3066, 5166 |
| Read of an absent index key | 1500, 2400, 1366 | 10100, 7733, 8066 | 1866, 2500, 2266 |
| Single-row transaction | 3150, 5650, 2850 | 3900, 4550, 3500 | 6300, 5500, 5050 |
| Its flush and merges | 2000, 1600, 1400 | 3400, 3600, 2100 | 1000, 900, 900 |
| Sweep of half of the rows | 619, 833, 690 | 976, 904, 1023 | 1142, 833, 1761 |
| Its merge, or ingestion | 738, 1000, 833 | 1452, 1000, 1047 | 1380, 1238, 1523 |
| Scan after it | 71, 95, 47 | 761, 928, 833 | 71, 47, 47 |
| Ten rounds of load, scans and sweep | 5475, 8625, 4400 | 19850, 21350, 18875 | 8725, 7350, 7775 |
| Scan of the range that they emptied | 1500, 3500, 2000 | 5000, 5500, 9000 | 1000, 1000, 1000 |
| Bytes per row after the load | 52, 52, 52 | 79, 79, 79 | 51, 51, 51 |
| Bytes per row at the end | 70, 70, 70 | 177, 177, 177 | 62, 62, 62 |

With LZ4, in three earlier runs, RocksDB's times were the same within the noise. It stored 49, 107 and 49 bytes per row after
the load, and 108 at the end.

### A cluster

`freight` at scale 0.1 with three sweeps, and then `run micro` with 16 sessions on 1 million rows. One node had the log and one
the gateway and the worker. History was kept for 5 s instead of 60, which favors RocksDB, because few layers lie above it. Three
alternating runs at 35922df, all verified.

| | Sorted runs | RocksDB |
|---|---|---|
| Cores of the gateway and worker node, steady state | 0.98, 1.01, 0.97 | 1.55, 1.47, 1.51 |
| Its CPU seconds until the end of the load | 154, 153, 151 | 228, 205, 204 |
| Correction p99, steady state, ms | 38, 11, 27 | 61, 34, 31 |
| First sweep of 500,000 rows, s | 2.3, 1.1, 2.2 | 2.3, 2.2, 2.8 |
| Third sweep, s | 0.77, 0.23, 0.46 | 1.29, 0.67, 0.81 |
| Worker directory afterwards, MiB | 437, 512, 416 | 612, 617, 607 |
| Point UPDATEs per second | 3,946, 6,507, 2,490 | 3,538, 6,201, 4,762 |
| Point reads per second | 8,800, 15,082, 9,583 | 5,732, 17,032, 8,829 |

The last two rows show only the machine's load: the store is a few percent of such a request. About 0.35 of RocksDB's extra half
core was in its compaction threads. Universal compaction, a change of one option in `RocksStore`, did not lower that: 0.42 and
0.37 cores in two runs at a load average of up to 250, both verified.

An earlier comparison, of one keyspace behind an interface made for the benchmark, had RocksDB twice as cheap on a staged
deletion. That did not carry over: the real stage has to be sorted and kept for its history on either store.

## Choice

Sorted runs. Reads cost about a third of RocksDB's or less, repeated sweeps a third, and a whole node two thirds. Writes are about
equal. They lose on space against LZ4 for freshly loaded data, by 6% on these narrow rows and by 42% on the wider rows of the
earlier comparison. Blocks of 768 bytes are too small to compress well, and larger ones would slow every look-up, which copies
and verifies one block.

The other cost is a storage engine of our own to maintain. `ReplicaModelTest` compares it with full copies of the tables;
200 further seeds passed once. Of six planted bugs it caught five. The sixth, a deleted range applied to an older read, now
has an assertion in `ReplicaBehaviorTest`.

## Decisions inside the store

**Versions in the runs, not an undo log.** Old and new reads take one path, a page token is only a key, and history
survives a restart with no further code.

**Indexes hold no columns.** A covering index looked necessary for the sweep. With look-ups that reuse the decoded block,
an index scan costs 0.12 to 0.24 µs per row against 0.06 to 0.08 for a table scan, so it was not built. That figure is for
an index that is correlated with the primary key, as creation times are. An uncorrelated one pays the 2 µs of a random get,
and nothing switches it to a table scan.

**Aggregates are running sums per layer.** Absolute values would need a file read on the apply thread, and a read of every
group at a staged commit. Plain deltas would make a read add a minute of versions. With running sums a write reads only the
memtable, a read takes one version per layer, and a stage or a build is one more layer.

**Tombstones.** They must stay for a minute, and expiry scans over them every second. Invalidating a "first live key" on
each write would have put work on the apply thread. A scan instead records that a range was empty *at a timestamp*, which
stays true, and later scans read only newer layers there. It accounts for the second scan above.

**One apply thread per worker.** A cursor per replica would send each log entry to a worker 4 to 12 times. Replicas use
their own cursor only while they recover.

## Tuning

| Change | Evidence | Result |
|---|---|---|
| Version chains and a hash table in the memtable; newest versions in a run of their own; Bloom bits set in batches | In a `freight` profile, skip-list search was 25% of the worker's samples, and setting Bloom bits was 15% of the store's in the benchmark. The first layout had one node per version. | The search fell to about a tenth of the worker's samples. Skewed updates went from 4.0 to 4.7 µs to 2.4 to 3.0, but the benchmark's collector changed too and RocksDB's moved by up to 1 µs. The three were not measured apart. |
| Staged deltas sorted in one buffer | The memtable was reused as the sorter, and took 40% of staging | Load 1.9 to 2.3 µs per row before, 1.3 to 1.9 after; deletion 1.7 to 2.7 before, 1.4 to 2.5 after, which is within the noise |
| No Bloom probe for a key in the decoded block | A quarter of the scan samples | Index scan 261 to 380 ns before, 142 to 190 after |
| Keys of an index look-up sorted once per request, and one cursor for all | View maintenance sorted thousands of keys for each partition and page: 80% of the read samples during a load | Gone from the top of the profile; not timed |
| Small history layers merged | By calculation, 50 staged commits per second on 12 partitions keep 36,000 files mapped, against a kernel limit of 65,530 | Not timed |
| Large entries applied to the partitions in parallel | One thread at 4 µs per row bounds unstaged loading | A threshold of 32 KB also caught ordinary batches on an overloaded machine, so it is 128 KB. Not timed. |

A wrong guess: a point read was expected to cost 0.5 µs. It costs 2, nearly all in cache misses on the block index, the
Bloom filter and the block.

Considered and not built: a lower priority for merge threads, because a descheduled thread delays every JVM safepoint; and
applying small stages through the memtable, because it moves their work onto the one apply thread.

## Second round of tuning

In a `freight` profile of one node, reads had 8,900 samples, applying 3,500, and flushes and merges 2,200. Seeks in runs alone had
3,300: an index read or a view read seeks in every layer of every partition.

The first four changes landed together (b30253d). In three alternating `freight` runs on one node, the profile's samples were:

| | Before | After |
|---|---|---|
| Applying | 2579, 2428, 2234 | 1330, 1638, 1889 |
| Reads | 4689, 5326, 4333 | 4159, 3905, 4770 |
| Checkpoints | 569, 828, 704 | 919, 672, 769 |
| Merges | 522, 730, 594 | 515, 487, 588 |

So applying is a third cheaper, and **the gain on reads is within the noise**.

| Change | By itself |
|---|---|
| A memtable version holds its key and value in one record, and hashed keys are sorted only for a scan or the flush | The only change on the apply path above. Part of the work moved: in the replica benchmark a transaction fell from 5.1–6.3 to 2.9–5.7 µs, and its flush rose from 0.9–1.0 to 1.4–2.0 |
| A tree on the heap above the block index, and a seek that does not build the keys that it passes | **None measurable**: a random get on 2.5 million rows took 1.35–1.66 µs against 1.47–1.63, and scans went from 12–15 to 16–21 ns per row |
| Merges once scans have spent their cost on seeks | After a run, the index on `truck_id` had one layer and the aggregate per depot and status two. Not timed |
| Runs of up to 256 KB on the heap | About two thirds of a partition's files were that small. Not timed |
| At most 32 entries per block | An index seek fell from 1.31–1.52 to 1.11–1.28 µs, for one more byte per row |
| Runs written back 1 MiB at a time | Not established: on the loaded machine, the p99 of a concurrent `fdatasync` was 34 to 645 ms with or without it. Syncing 128 MB takes 0.3–0.5 s instead of 0.1 |
| Merges limited to 32 MiB/s per core | Prompted by 3.5 cores of merges during a sweep on nine nodes. Not measured apart from the changes to staging |

The wrong guess was that the binary search of the block index was the cost of a get. Its upper levels stay cached. What remains
is three dependent misses of cache and TLB, on the Bloom word (0.3 µs), the index entry (0.3) and the block (0.55), and 0.4 µs of
decoding. Only huge pages for mapped files or overlapping the look-ups of a request would lower that.

The first version left preallocated memtables and heap runs out of the worker's memory budget. A fault run with a 448 MB heap
ran out of memory, which 0.1.0 also does, and led to counting them.

## Data larger than memory

On this machine a page fault reads up to 8 MB around the page. After a cold start on 580 MB of rows, uniform point reads fetched
206 KB each from the disk until all was cached; with more data than memory, that would evict the working set. Large runs are now
mapped twice, once with `MADV_RANDOM`, and a cursor changes to the other mapping after 32 ascending blocks. The same reads fetch
4.4 KB each. The cost is a slower start when the data does fit: the Zipf reads that followed ran at 1,516/s instead of 4,627/s
(one run each). [Below](#a-table-of-twice-the-memory) are the figures for a table of twice the machine's memory; the earlier mapping
was not run there.

A fault also stalls every connection of the event loop that takes it. `mincore` before each block would cost a system call per
look-up, so the worker samples its count of major faults instead, and sends reads to the pools while it rises.

## A merge that outlived its inputs

A merge was planned under one pin and ran under another. If its keyspace was dropped and a whole checkpoint finished between the
two, its inputs were unmapped, and the node stopped. This was found by reading, and `ReplicaBehaviorTest` reproduces it. A merge
now owns its inputs. It then needs no ordinary pin either, which had kept all of a replica's garbage on the disk for as long as a
large merge waited in its queue.

## Growth

`ReplicaGrowthTest` runs 90 rounds of inserts, expiry, staged deletions and outcomes on a table of constant size. After the first
20 rounds, bytes, files and layers repeat with a period of 12, between 4.7 and 5.7 MB, 21 and 28 files, and 25 and 33 layers. Two
rounds exceeded that and failed the test: a checkpoint reported its result before it closed its pin, which it now does first. By
reading, two things are bounded only by time: an index build keeps its replica's garbage until it ends, and a live replica that
writes no checkpoint keeps the log.

## Figures before release 0.3.0

One copy of the `freight` data at scale 0.1, 7 million rows with indexes and views, takes 0.6 GB.

### CPU time

One replica of 840,000 rows with two indexes and an aggregate. The figures are CPU time of the whole process, as the range of
three runs, with JDK 25 on a virtual machine with 32 AMD EPYC cores that other work kept fully loaded. That inflates the cost
of cache misses, and the variation.

```sh
bin/maven -q -pl worker -am -DskipTests package dependency:copy-dependencies -DoutputDirectory=/tmp/benchmark-lib
java -Xms2g -Xmx2g -XX:+UseSerialGC -XX:+UseCompactObjectHeaders -XX:+AlwaysPreTouch --enable-native-access=ALL-UNNAMED \
  -cp 'worker/target/classes:worker/target/test-classes:/tmp/benchmark-lib/*' dev.tidemark.worker.read.ReplicaBenchmark
```

| Operation | µs per row or request |
|---|---|
| Staged load; its merge | 0.75 to 2.5; 0.39 to 0.76 |
| Table scan; index range scan | 0.05 to 0.11; 0.12 to 0.19 |
| Read by primary key; by index | 1.3 to 2.4; 2.6 to 4.8 |
| Staged deletion of half of the rows; its merge | 0.62 to 0.83; 0.74 to 1.0 |
| Single-row transaction; its flush and merges | 2.9 to 5.7; 1.4 to 2.0 |

### A table of twice the memory

One node with all roles and `--memory-mb 1600`, on a virtual machine with one core and 4 GiB, of which about 2.2 GiB were page
cache. The table took 8.4 GiB, and `pgbench -M prepared -c 8 -T 20` ran on the same core. The figures are ranges of three
rounds after one load. Every row that was read was checked, and so was the sum of the versions afterwards, by a scan of 30 s.

```sql
CREATE TABLE wide (id bigint PRIMARY KEY, version bigint NOT NULL, payload text NOT NULL);
-- The measurement loaded ids 1 to 9 million like this, in statements of 100,000 rows.
INSERT INTO wide SELECT i, 0, repeat(md5(i::text), 30) FROM generate_series(1, 1000) i;
```

| Request by primary key | Per second | p50, ms | p99, ms | Disk reads per request, KB |
|---|---|---|---|---|
| SELECT, uniform | 2,744 to 6,533 | 1.0 to 1.8 | 4.3 to 19 | 4.6 to 6.0 |
| SELECT, Zipf 1.01 | 7,890 to 8,618 | 0.77 to 0.82 | 3.2 to 3.7 | 1.8 to 1.9 |
| UPDATE, uniform | 2,008 to 2,075 | 3.1 to 3.2 | 15 to 16 | 6.1 to 6.9 |

## Rules and constants at b39bb77a

[Later changes](views-and-stalls-of-workers.md) affect the summaries of aggregates, small staged commits and the flushes.

### Compaction

| Layers | Are merged when |
|---|---|
| Four adjacent ones, or ten whose keys ascend with time | They have similar sizes, and none is a large deletion or mostly old versions that `since` has yet to pass |
| The newest ones | Range scans have spent as much on seeking in them as the merge costs |
| All | A quarter of their entries are tombstones older than `since` |
| The oldest ones | Range deletions older than `since` hide three quarters of their entries, or a third of all |
| One delta layer | It exceeds 64 KB, unless it is a deletion in at most eight runs |

Older versions, history and expired outcomes are mostly dropped as whole files. The last 64 dropped tables keep their files until `since` passes the drop.

A merge starts only if its output fits, and below the watermark only if it frees space, is small, or is overdue. Near the
watermark a replica writes a checkpoint every second, and merges all layers when 1 entry in 32 is garbage.

### Reads

| Read | Method |
|---|---|
| Whole primary keys | Look-ups through hash tables and Bloom filters |
| One value of an index's first column | A scan of the layers whose Bloom filter or hash table has that value |
| Groups of an aggregate | A scan of the memtable and, if the aggregate is small and read often, of one summary of the other layers. A page adds each group over its partitions |
| A list of at least 1,024 index keys, in a partition with at most four rows for each | A scan of the table |
| Another prefix or range of the primary key or an index | A range scan; an index entry is followed by a look-up of its row |
| First rows in an order | A scan in key or index order that stops at the limit, and seeks from value to value for mixed directions or for each group; otherwise a scan that keeps the top rows |
| Changes between two timestamps | The history, or a comparison of the selected keys at both timestamps if that is estimated to be cheaper |

A read waits until its timestamp is applied, and moves from the network thread to a pool after 150 µs. A page ends after 256 KB or 20 ms (that much for each 4,096 keys of a longer list, up to 2 s), and its token names the next
key, so any replica can continue. A scan that starts with many tombstones records that range, and later scans skip it;
repeated expiry therefore costs what it deletes, and reading the head of a queue what was claimed in the last milliseconds.

Pages that wait for their connections may take an
eighth of the worker's memory. Beyond that, reads of large pages wait, and a page that has not been sent within 1 s is discarded.

To stay within the limit on mappings, a run file of up to 4 KiB is copied to native memory instead, and so is one of up to 120 KiB once 8,192
such files are mapped.

Data may be larger than memory. A look-up in a run of 4 MiB or more then reads only its own pages from the disk, while scans
and merges use the operating system's read-ahead. While major page faults exceed a fiftieth of the small reads, all reads start in the
pools, so that no network thread waits for the disk. That detection needs Linux.

| Condition | Answer |
|---|---|
| The replica is copying, replaying or corrupt | Unavailable |
| The timestamp is over 5 s ahead of the worker, or is not applied within 1 s | Unavailable |
| A pool has 4,096 queued reads, or the read was queued for 2 s | Unavailable |
| The timestamp is below `since` | History discarded |

The gateway then asks another replica.

### Checkpoints

A replica writes a checkpoint every 5 to 15 s, and sooner when it has caught up, after a staged commit or a large merge, or when its memtables reach their share of
the worker's memory. It flushes the memtables, syncs the new runs and atomically replaces its manifest. Runs are written back
1 or 2 MiB at a time, so that a log on the same disk never waits behind a whole file. Applying the log waits when the memtables reach twice their share, or a keyspace has over 256 unmerged layers.

| Event | Response |
|---|---|
| Restart | Replays the log from the checkpoint, and serves history back to `since` again. It serves nothing until an entry has continued the checkpoint |
| Empty or old directory | Replays the log if it reaches back far enough; otherwise copies a checkpoint from another replica, which sends at most 128 MiB/s in all |
| Wrong checksum, or a missing or truncated file, also in a copy that it sends | Stops serving that partition, and recovers it like an empty one |
| Checkpoint with entries that the log has lost | Rewrites the newest layers without them, and builds its indexes and aggregates again. If it has discarded data since, it replays the log from a retained manifest instead |
| Directory of another log | Refuses to start. One without `log-id` is recognized by its topology, or by a checkpoint at which no entry of a complete log ends. If it could also be an old directory, its files are kept in `unidentified-*` |
| A committed change does not fit the stored row | Applies it like every replica, reports it, and builds its indexes and aggregates again |
| Partition removed from the node | Deletes its directory once every partition has a serving replica. Until then the replica runs on, and is assigned again if it is the only one |
| No space for a run or a copy | Closes that replica, and retries from its checkpoint. An obsolete checkpoint is deleted if its replacement does not fit beside it |
| Failed write or sync, unknown format version, broken invariant | Stops the node with exit status 70 |
