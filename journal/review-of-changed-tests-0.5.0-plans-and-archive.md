# Independent test of plan choices, the archive and index reads for 0.5.0

By an independent tester, a model, that wrote none of these changes. The machine was heavily loaded, so nothing was timed.

## Changed tests

| Test | Verdict |
|---|---|
| `ReplicaModelTest.rangeDeletionsMatchModel` | Weakened from 12 tries to 8 without a reason. Restored; all 12 pass |
| `ReplicaModelTest`'s first rows | As strict: without group columns it compares the same rows |
| `RandomReads`, `RandomHistory`, `AccessPathGenerator`, `RandomStatementTest`, `RowFoldTest`, `SimulatedMaintainer` | Stricter: more cases under the same assertions |
| `FakeDatabase`, `FakeCoordinator`, `SimulatedStore`, `TestLog`, `ReusedAddressTest`, `VersionPolicyTest`, `ReferenceEngineTest` | No assertion changed |
| `KeyQueryTest` | Stricter: the same assertion, with a parameter that reaches the key query |
| `CheckpointRollbackTest` | As strict: an open stage rightly keeps its runs, so the test ends it first |
| `StandbyWarmUpTest` | As strict: an exact count for the larger sample |
| `KnownViewIssuesTest` | Its expected failure is now a passing test in `ViewMaintenanceTest`, with the same bound. That test waits for a quiet interval, and also checks the resumption |
| `BackupTest`, `ForceRejoinTest` | As strict, and stricter: the second also restores the archive |
| `FullDiskTest` | As strict: `PointInTimeRecoveryTest` checks the alerts' metrics |

## Attempts

| Attempt | Count | Result |
|---|---|---|
| Random queries, writes and views against PostgreSQL, on 13 types, with partial and descending indexes, blocks and random estimates | 9,276 comparisons, and 873 of tied rows across plans and pages | [One wrong answer](bug-skip-scan-of-stored-aggregate.md) |
| The same statements in four concurrent sessions with index DDL and three shards, replayed in commit order | 30,559 statements, 4,771 resubmissions | Equal |
| Partial indexes across DDL and time zones; parameters at the bounds of predicates and limits | 1,239 statements | Equal, apart from unsupported features. Three indexes that PostgreSQL refuses are accepted |
| Range deletions with indexes, views, AS OF and restores | 579 comparisons, 7 large deletions, 3 restores | Equal |
| The archive under kills, pauses and a missing directory, with sweeps, DDL and one base backup under load | 9 faults, 8 restores compared with AS OF | Equal |
| A session's writes by key that depend on its last commit, under those faults | 19,905 | As its model predicts |
| `INSERT ... AS OF` in blocks, savepoints and resubmissions, and across DDL | 7 kinds of source | As documented |

Wrong guesses: predicates that depend on the time zone, conditions on `now()` that a plan resolves early, and counts that are only compared with zero.
Not tried: the archive across `force-rejoin`, a gap or S3, idle hidden tables under faults, and lists of more than 1,024 index keys.
