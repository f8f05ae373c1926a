# Row store: sorted runs or RocksDB

## Problem

A replica has to commit 5 million rows at one instant, read at any timestamp of the last minute, list changes in time
order, and answer a point read in microseconds. The starting design put memory layers, a spilled history and sorted staged
runs over RocksDB. Those parts are already most of a log-structured merge tree, and RocksDB would have been a second one
beneath them, at about 6.5 µs per random access. So the question was whether the runs alone could be the store.

## Options

`RowStoreBenchmark` drives both through one `RowStore` interface and checks every answer. The interface and the RocksDB
implementation are in the worker's test sources. **RocksDB was compared at that level only: no cluster ever ran on it**,
and there is no switch for it.

RocksDB had its log off, Bloom filters in files and memtables, hash indexes in blocks, a 2 GiB cache, batched writes and
file ingestion for the stage. It kept one version of each row, while the sorted runs kept all versions. The figures are
ns of process CPU per row for 2.5 million rows, in three alternating rounds, on a machine with a load average of 60 to 150.

| | Sorted runs | RocksDB | RocksDB, LZ4 |
|---|---|---|---|
| Ascending insert | 976, 912, 936 | 984, 1004, 1064 | 1052, 1160, 1148 |
| Skewed update | 2440, 2500, 3030 | 7030, 6190, 6760 | 7330, 7360, 7470 |
| Random get | 1890, 2160, 1930 | 7420, 7220, 7120 | 7560, 7190, 7520 |
| Ascending get, as after an index scan | 296, 368, 248 | 3228, 3648, 3540 | 3460, 2980, 3664 |
| Absent key | 350, 340, 390 | 1740, 1750, 1420 | 1620, 1680, 1570 |
| Scan | 100, 112, 108 | 428, 464, 396 | 304, 460, 304 |
| Staged deletion | 496, 456, 488 | 240, 288, 216 | 264, 280, 256 |
| First scan after it | 296, 240, 224 | 832, 984, 848 | 816, 680, 776 |
| Second scan | 112, 96, 88 | 872, 848, 1024 | 792, 920, 728 |
| Bytes per row | 54 | 62 | 38 |

Not tried for RocksDB: `multiGet`, an iterator for ascending gets, and range deletions. The first two would narrow the gap
of the ascending gets.

## Choice

Sorted runs. They are 2 to 5 times cheaper on updates, random reads and scans, and equal on inserts. They lose twice:

- A staged deletion costs twice as much. The runs hold the retracted rows, which a catch-up needs anyway, and are rewritten
  once; RocksDB was given sorted keys alone and left them unmerged.
- They take 42% more space than RocksDB with LZ4. Blocks of 768 bytes are too small to compress well, and larger ones would
  slow every look-up, which copies and verifies one block.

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
