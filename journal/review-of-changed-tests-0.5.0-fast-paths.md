# Review of reads, folds, shards, range deletions and the log's format

By an independent tester, a model, on four shared cores. It found [one wrong answer](bug-key-query-with-long-list.md), by reading the code, and no lost commit.

## Changed checks

| Check | Verdict |
|---|---|
| `SimulatedLog.checkCommit` | Stricter than before its repair: half of the founders suffice only once fewer log nodes than founders remain |
| The history checker's fault rules | Stricter. `full_disk` excuses no exit, and 53100 needs a fault. A halt is excused only on the faulted node, and only with EIO or ENOSPC in its report |
| `DataDirectoryTest` | As strict. Its log directory now holds a file, because an empty one is a new disk, which has a test of its own |
| `RequestIdScopeTest` | As strict: the one changed script must now get 25P01 |
| `RowFoldTest` | As strict. It compares multisets of visible columns, because the row ids of two tables differ, and it requires both new selections |
| `PipelineSimulation` | As strict: it only fixes a random user id |
| `BackupTest` | As strict: it searches the file and its decompressed blocks |
| `FullDiskTest` | As strict. Its DELETE still stages rows, a second test deletes a range, and the check of the alerts' metrics has moved to `PointInTimeRecoveryTest` |
| `CommitScenarioTest`, `AtomicTransactionTest` | As strict: declined ranges and 40,000 rows keep them on the staged path. The history checker's large COPY, of 4.8 MB, is still staged too |
| `AppendWindowTest` | As strict for the intended window: two entries on one host while commits are slow, and eight while they are fast |
| `ReplicaModelTest` | As strict; its comparison of top rows is now by group. Its new count of a range accepts any refusal, but `RangeDeletionTest` demands exact counts |
| `ReadServiceTest`, `SnapshotTrackerTest` | As strict. The response no longer has a lag to assert, and frozen time lets calls overlap |
| `SequencerBenchmarkTest` | Equivalent: the same checks, at up to a fifth more pipelines and ingest |
| Four simulations with random shards, `ForceRejoinTest`, `RandomReads`, `RandomHistory` | Stricter: more cases under the same assertions |
| `TailTest`, `LivelockTest`, `SourceSelectorTest`, `SnapshotDelayTest`, `TransactionScenarioTest`, `ReusedAddressTest`, `VersionPolicyTest` | Only their calls changed |

## What was tried

| Test | Result |
|---|---|
| 132,958 queries by key, unique key and index, and of views, on 6 or 7 nodes. They followed writes, stages, TRUNCATE and DDL on other gateways, on 6 or 40 tables with six types of key. 76 faults cut workers off from the log, paused, killed or partitioned nodes, or gave them old disks | Each equalled a model at its reported timestamp, and no timestamp preceded an earlier answer. With `read-stage-not-seen` planted, 43 of 4,335 were wrong |
| 5,880 commits with 26 shapes of guard, copies, and range reads at the bounds of 40-row statements | Equal to a serial replay on PostgreSQL 18 |
| 112,439 commits with forced shards, with DDL, duplicate and skewed request ids, pauses and partitions. At least 67,000 went through the shards, with 13,500 rollbacks | Equal to the replay. A follower's warm-up can log a failed fold as a warning, because its tail holds only samples |
| 208 large deletions by ranges of ten types, with plain and partial indexes, four kinds of view, added columns, 15 restarts and retentions of 1 to 8 s | Queries, `AS OF` and subscriptions equalled PostgreSQL, as did 30 undone deletions and 6 restores of the archive just before or at a deletion |
| 519 deletions with filters on columns of 20 types | Equal to PostgreSQL |
| 7,485 commits that mixed large deletions with small writers, DDL, kills and moving partitions | Equal to the replay |
| Range deletions on a full ext4 disk, with three indexes and a wide aggregate, and a SIGKILL | Exact answers throughout. With 12 MiB free, the passes over the indexes took half of that, so replicas closed briefly, indexes were given up, and a later deletion got 53100 until another file was removed |
| Keys at six positions beside values of 17 types; four concurrent COPYs of 8,193 to 32,769 rows or up to 4 MB, with one duplicate key in each pair | All rows read back, and one of each pair committed |

Three writes were slow on saturated cores: 35 s for a pipeline of 90 contended statements, and 57 and 84 s for competing large upserts. They were not compared with release 0.4.0.

Not tried: speculative reads after `force-rejoin` or a drain, power loss, and a sharded tail that evicts during a run on a real cluster.
