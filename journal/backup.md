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

A restore is thousands of small transactions rather than one staged one, which would have to be kept whole in every
worker. To stay all-or-nothing for clients, it loads under temporary table names and renames at the end.

Verification compares the row count and the sum of 128-bit row hashes per table. Comparing the rows themselves would need
an external sort, because the order of a scan depends on the number of partitions.

One run, on three nodes with a load average near 100 on the 32-core machine: 2.1 million `freight` rows (78 MB) were
saved and verified in 8 s under load and over TLS, and restored and verified in 17 s.
