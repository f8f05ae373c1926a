# Backup and restore

A backup must be taken online at one timestamp and restore into a cluster of another size.

| Option | Objection |
|---|---|
| Copy each partition's checkpoint and the log above it | Fastest, but ties the backup to the partition count and the store's file format, and checkpoints are at different timestamps. |
| SQL text and COPY, like `pg_dump` | Needs a faithful printer from the catalog back to DDL, a second thing to keep correct for every feature. It also loses hidden row ids. |
| The catalog record and the encoded rows of the users' tables | Chosen. It reuses the read and commit paths, and everything derived is rebuilt by the code that normally maintains it. |

Only the last was built. The command runs a statement coordinator in its own process, so no gateway's sessions compete
with it. It sends no heartbeats, so it keeps its timestamp readable by renewing a hold with the controller. A new leader
does not know of holds, and therefore leaves `since` alone for its first 10 s.

A restore is many transactions rather than one, which would have to be kept whole in every
worker. To stay all-or-nothing for clients, it loads under temporary table names and renames at the end.

Verification compares the row count and the sum of 128-bit row hashes per table. Comparing the rows themselves would need
an external sort, because the order of a scan depends on the number of partitions.

One run, on three nodes with a load average near 100 on the 32-core machine: 2.1 million `freight` rows (78 MB) were
saved and verified in 8 s under load and over TLS, and restored and verified in 17 s.

## Parallel and compressed

Release 0.4.0 hashed and wrote every row on one thread, restored 4,000 rows at a time with a probe of each key, and lost its hold after 31 minutes. Now pages are hashed and compressed
with zstd on all cores, a restore stages 16 MiB in each of up to 12 transactions without probing primary keys, and a backup's hold is bounded only by disk space.
The goal was five times the rate. **It is missed: both are about twice as fast on 32 cores.** These are whole commands on `freight`, with their verification, in alternating runs:

| | 0.4.0 | Now | Ratio of medians |
|---|---|---|---|
| Nine nodes on 32 cores; steal at most 0.05 cores | | | |
| Backup of 28 million rows | 12.3, 13.8, 12.3 s | 5.9, 6.1, 5.9 s | 2.1 |
| Its size | 1,083 MB | 491 MB | 2.2 |
| Restore of 10.5 million rows | 18.6, 19.3, 19.0 s | 10.2, 9.9, 10.3 s | 1.9 |
| Three nodes and the command on four cores of a busy machine; its steal at most 0.6 cores | | | |
| Backup of 7 million rows | 7.4, 6.8, 7.3 s | 7.0, 5.1, 6.5 s | 1.1 |
| Restore of them | 58, 66, 59 s | 30, 26, 37 s | 2.0 |

The new side includes the other changes of this release, and the steps above were not measured one by one. At 4.7 million rows/s, an idle cluster's 610 million rows would take about two minutes, by extrapolation.

The wrong guess was that 0.4.0 backed up 580,000 rows/s because of its one thread. That figure came from four shared cores; on 32 it reaches 2.3 million, because it already read all partitions at once. What remains:

- **Short runs.** Of the restore's 10 s, 2 to 3 pass before it writes, 6 load rows (13 before), and 1 to 2 read them back. Larger data was not measured.
- **The backup's client** used 1.1 microseconds of CPU for each row, and so five cores on average. On four cores a fifth of its profile was the JIT compiler, and 16% was Guava's streaming hash, since replaced by Commons Codec's.
  What limits it on 32 cores was not profiled. One thread takes all pages, each partition has one page in flight, and one thread reads the file again to verify it.
- **A restore is bound by the workers** on four cores: 14 microseconds of the nodes' CPU for each row, and 5 of the client's. Five times the old rate would leave 7 in all. In a node's profile, sorting stages for
  tables, indexes and aggregates was 27%, the JIT compiler 20% and merges 9%. Each of three replicas does that work, so the next step is to build a partition's runs once and copy them.

## Blocks, and the floor

At scale 1, on nine nodes and 32 quiet cores with one disk, a backup of 70 million rows (1.2 GB) took 12.6 and 12.1 s. Of that, 2.2 s passed before the first row, and the scans ran at 7.3 million rows/s on ten cores.
That build already read four tables at once, and verified and synced the file while writing it, so it ended 0.1 s after its last scan.

- **Wrong guess:** that the one thread which takes the pages was the limit. Three such threads reached no higher rate than one had.
- **The collector** is the likely limit. On eight shared cores the command allocated about 450 bytes for each row, and paused for 10 to 90 ms in every 300. Workers now send each page as one block of bytes, which is hashed and compressed
  as it is. In profiles of 7 million rows, that halved the CPU time of the network thread (1.1 to 0.6 s), and that of the collector's threads fell from about 0.6 s to at most 0.3.
- **The floor of a backup** is its start of about 2 s, plus 0.3 microseconds of the workers' CPU time for each row and 0.3 of the command's, for zstd and two hashes. On 32 cores that is 3.4 s for 70 million rows,
  and 2.5 s for 28 million, which is five times the rate of 0.4.0. The goal is thus within reach only for larger data.
- **A restore is bound by the shared disk.** Loading those 70 million rows took 87 s with transactions of 16 MiB, on 11 cores, and wrote 63 GB at 720 MB/s. With 64 MiB and 16 threads it wrote 46 GB, because fewer layers are merged, but took 86 s, with 2.5 cores of steal.
  Each was run once, and stopped at 90 s while it read the rows back. Three logs and three replicas' runs take an estimated 420 bytes for each row without any merge, so that disk allows 1.7 million rows/s. Five times the 0.55 million of 0.4.0 needs a disk for each node.
- **Chunks of 1 MiB** instead of 256 KiB need a quarter of the log's syncs. On eight shared cores at a load average of 155 to 280, 7 million rows loaded in 29, 32 and 42 s, against 43, 38 and 35. That shows no certain gain.

**The final build was not measured on a quiet machine, so the goal must still count as missed.** Two alternating pairs on the shared cores, with up to 14 cores of steal and load averages of 80 to 300, restored 7 million rows
in 56 and 57 s, against 100 and 121 s for 0.4.0. The backups directly afterwards were **slower**, 19.5 and 14.4 s against 14.5 and 11.2, but each began while its restore's merges may still have run. Later, four backups in a row of the final build
took 8.2, 6.0, 7.0 and 4.9 s at load averages of 137 to 230, without a run of 0.4.0 beside them.

## Rules and constants at b39bb77a

`restore` needs a cluster that has never had a table; its numbers of nodes and partitions do not matter. It checks the
whole file, loads the rows into hidden tables, reads every row back and compares the count and a 128-bit digest
of each table with the backup's. Only then, and at least 60 s after its start, do the tables get their names. `--no-wait` skips that wait, at the price
of refusing timed request ids for the rest of it. Until then a look-up of a request id gets 57P03, and
creating a table or view fails the restore. After a restore that failed while loading, start with a new cluster.

- Users and settings that the new cluster has defined in SQL stay; all others are the backup's, passwords included. `tidemark` gets the lower of its two roles,
  and has the new cluster's initial password only if neither cluster has ended it. Releases up to 0.2.0 stored theirs at the first statement on users,
  so after such a backup `tidemark` has the source's password.
- If no administrator could log in afterwards, the restore is refused and changes nothing. Create one on the new cluster, and repeat it.
- New permanent request ids are refused until you accept them.
- Keep clients away until the restore has started, because an empty cluster reports every id as `not_committed`. The backup's outcome replaces that answer, and the restore names each such id.
