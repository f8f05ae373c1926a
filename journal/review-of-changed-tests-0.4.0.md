# Review of the checks that changed after 0.3.0

By the independent test reviewer, a model. It does not cover the last changes before the release.

| Check | Verdict |
|---|---|
| History checker, invalid commits | Weaker: they no longer stop a node, so `node_crash` missed them. `damaged_table` now reads the logs. |
| History checker, aborted transactions (e85fecf5) | The old check was wrong, and its replacement ignored everything from the first write to `history_docks`. Now only a disagreement on a constraint violation ends the check, and only after concurrent DDL on that table. |
| History checker, TM001 (d123c4e9) | The old check was wrong. The exception covers only the documented case. |
| History checker, 42703 | Still loose, and untraced. The strict check passed on one node in 29,343 statements, but only 5 such errors had a timestamp. |
| `CommitSimulationTest` | Back from 600 to 1,000 seeds. |
| `RollingRestartTest` | As strict: it repeats only a load that met no restart, and both loads must verify. |
| `OverloadTest` | Stricter: writes have their timeout again. |
| `SimulatedController`, `DroppedIndexTest` | Stricter: durable instead of copied replicas, and a complete scan instead of 40001. |
| `LogFaultTest`, `SimulatedClient`, `ReleaseCompatibilityTest`, `ClusterControllerTest`, the fixtures | As strict. |
| `TransactionRulesTest`, `ExplicitTransactionTest`, `unsupported.sql` | Equally exact expectations of changed behavior. |
| `ReplicaBehaviorTest.staleRetractionIsNoticed` | Weaker: an invalid change is now logged, and no unit test of the worker reads the log. `TestCluster` does. |
| `OutcomeRetentionTest` | Stricter on purged ids, but it no longer checks `retained_since` after a purge. |

Of the planted bugs, `outcome-early-commit` survived, and `rule-9-early-vote` halts the test's JVM instead of failing a test.

## Second review

By the reviewer of the checks, a model that did not write commit 3b6061bb.

**That commit is accepted: its check of aborted transactions is stricter than that of 604dc41c**, which ignored everything from the first write to `history_docks`.
All results that were compared then still are. The exception is justified, because a write meets the latest constraints, but it was too wide in three ways:
any DDL on the table excused any constraint, the write's own result was not checked, and neither were later results.

| Check | Now |
|---|---|
| History checker, aborted transactions | `SnapshotExplainer` requires the DDL that adds or drops that very constraint, a write that violates it, and all other results. |
| History checker, 42703 | Strict again. The alarm was [a real bug](bug-k241-stale-planning-error.md). |
| History checker, `damaged_table` | Fired six times on a build with the planted bug `skipped-catch-up`. |
| `ReplicaBehaviorTest` | A stale retraction [must not stop a replica](bug-damaged-data-cannot-start.md), so the test requires its report. Any other test of the worker fails on such a report, as it did on the exception. |
| `OutcomeRetentionTest` | Checks `retained_since` of the purge, a retained id and the purged ids, which found [K240](bug-k240-retained-since-of-purged-id.md). A retained id's value is no longer the purge's, because no id is forgotten. |
| `LogFaultTest` | Unchanged. It records the replica, term, phase and time of each acknowledgment. |
| `RollingRestartTest` | It still repeated itself. It now runs one load, which lasts until every node has restarted. |

## Third review

By the reviewer of changed tests, a model that wrote none of these changes. It covers 3f53670b to e8fde5fb, and so the replacements above.

| Check | Verdict |
|---|---|
| History checker, aborted transactions and 42703 | Stricter. `mayAffect` only skips states that could explain a result, so it hides no violation. |
| History checker, interrupted statements | New, and only in the new transactions. The replay omits such a statement, so any effect of it is a violation. |
| History checker, 57014 (e9e3b929) | **Weaker**, as the expected failure of [K243](bug-k243-timeout-fails-later-statement.md): after a statement with a timeout, a 57014 that ends the transaction is only logged, however often it occurs. Only the new transactions have timeouts. |
| History workload | It only gains statements and faults. CI's duration, rate, seed and faults are unchanged, although the seed now draws other statements. |
| `RollingRestartTest` | Stricter: no repetition, and the load covers every restart. |
| `ReplicaBehaviorTest`, `InvalidChangeTest`, `OutcomeRetentionTest`, `HistoryCheckerTest`, `CommitScenarioTest` | Stricter. |
| `MemoryPoolTest` | Follows a changed rule: beside a large idle transaction, another one is refused at 9 MiB instead of 1 MiB. It checks both sides of the new limit. |
| `OverloadTest` | Unchanged. |
| `ClusterControllerTest`, `LockHistoryTest`, `MemoryBoundsTest`, `CatalogChangeTest`, the fixtures | As strict. |
| `DataflowCostTest` | Was weaker: the removed test of a large join key was the module's only check of 53200, and of the memory's release after it. `topRowsPastTheMemoryLimitFailWith53200` restores both. |
| Removed expected failures | K18, K33, K82, K94, K130, K131, K148, K179, K193 and K264 each have an ordinary test of the same case. That of K58 is back unchanged, because its fix was reverted. |
| Planted bugs | `outcome-id-leak` no longer applied, which aborted `bin/plant-bugs`; it is repaired. All patches apply, and the six changed ones are detected. The others were not run. |

The reviewer wrote the two repairs (f3d08435).

## Fourth review

By another reviewer of changed tests, a model that wrote none of these changes. It covers f3d08435, and c5aabf5d to 482a7284.
No change hides a failure of the product. Four tests were relaxed [after failures on saturated processors](intermittent-tests-0.4.0.md), and two more for their short timeouts.

| Check | Verdict |
|---|---|
| f3d08435: `DataflowCostTest`, `outcome-id-leak.patch` | Accepted. It adds a test, and changes only a context line of the patch. |
| History checker (`HistorySession`) | Stricter: a leaked 57014 is a violation again. |
| `SingleNodeFixture` | **Was weaker**: the success of a statement that ran again alone satisfied "a concurrent statement succeeds". Repaired: the repetition now shows only that the node survived. The documented 57P03 stays accepted. |
| `OpenCursorTest` | **Was weaker**: it accepted any error of its SET. Repaired: only 57014. |
| `CatalogChangeTest` | Its control follows a changed behavior, the cost of [K301](bug-k301-subscription-resumed-before-new-definition.md), but the old statement was no longer checked. Repaired: it must get 72000. |
| `TruncatedRunTest`, formerly `KnownStorageIssuesTest` | Stricter, because it could not fail before. It lost its 5 s statement timeout, which no promise requires, and its class timeout, which is restored. |
| `LogCluster` | **Weaker, with need**: `commitEntries` accepts two elections that no fault caused, which Raft allows. It still fails on a refusal without an election, and now also if the next leader lacks an acknowledged entry. It would no longer show rare needless elections. `awaitConvergence` is stricter. |
| `BacklogRecoveryTest` | The assertions and sizes are the same. The truncation scenario starts again only if another replica leads; each attempt must converge, and one of three must install the snapshot. |
| `MemoryBoundsTest` | **A limit was relaxed**: 60 s for each of 200 rounds, instead of for all. Accepted, because the test checks the node's survival and not its speed, and the workload is the same. |
| `InterruptTest` | As strict: the transcripts are the same, and it repeats a statement only if its 50 ms have passed. Its new test repeats only a timeout that precedes the timeout's removal. |
| `CommitScenarioTest` | Stricter: the former expected failure, with 3 ms, must now pass. The one with 1 ms shows that K111 is open. |
| `CheckpointRollbackTest` | Follows the fix of K65. One dropped table must now be restored, and 65 get the old refusal. |
| `ReplicaBehaviorTest` | Follows a recorded cost of that fix: DROP frees files only after the history retention. The assertions are the same. |
| `UpgradedDefinitionsTest`, `ContendedWriteProgressTest`, `KnownMemoryIssuesTest` | Stricter: the expected failures of K96, K58 and K235 (now in `SkippedConflictsTest`) check exact results. K58 keeps its four writers, without the 15 s timeout that ended its expected failure. |
| `SpilledOrdinalsTest`, `DataDirectoryTest`, `SessionActivityTest` | Stricter. |
| `KeyCodecTest` | It gains a seed, like the other properties. No failure of it is recorded. |
| `BackPressureTest`, `BatchBoundaryTest`, `CapacityPoolTest`, `ClusterControllerTest`, `CopyReaderTest`, `ForceRejoinTest`, `JoinedRowLeaseTest`, `LargeJoinKeyTest`, `LiveTransactionPropertyTest`, `MemoryPoolTest`, `PooledRequestIdTest`, `RaftLogTest`, `RejoinGateTest`, `ReplicaModelTest`, `RestoreTest`, `ResubmissionTest`, `RunDamageTest`, `TransactionRulesTest`, `ViewUpgradeTest`, `WritesBeforeDdlTest`, `check_asyncpg.py` | They gain tests. The existing ones keep their assertions, seeds and workloads. |
| `FakeCoordinator`, `PostgresServer`, `ReplicaRemovalTest`, `SequencerFixture`, `SimulatedClient`, `SimulatedCluster`, `SimulatedController`, `SimulatedGateway`, `TestCluster`, `TestReplica`, `rule-7-checkpointed-stages.patch` | As strict: new signatures, helpers, a port and a context line. |

All planted bugs apply; none was run. Each known issue of the README has a journal file and an expected failure, which shows one of the row's cases.

Two new tests could fail on a slow machine, although neither was seen to. `RestoreTest` waited for a horizon that covered its write only if that
committed within 1 s. `MemoryBoundsTest` read the released memory once after COMMIT, and now waits for it.
The new property of `ReplicaModelTest` drew another history in each run despite its seed, because its page counts depend on background index builds.
Its pages now have their own generator. The older properties of that class still vary in this way; they are unchanged, because that would alter their workloads.

## Fifth review

By the checker of tests, a model that wrote none of these changes. It covers the files changed since 604dc41c that had no verdict, the fourth reviewer's repairs, and the tests up to eb34ab80.

| Check | Verdict |
|---|---|
| `DroppedIndexTest` | **Was weaker**, contrary to the first review: the old 40001 proved that the scan was running at DROP INDEX, and a complete result does not. Repaired: the plan must use the index, the workers must scan more rows after the drop than the result has, and the ids must be exact. It fails if the scan ends first, and on a build that cannot continue on the table. |
| `FrameCompressionTest` | Deleted with [compression](bug-k103-compression-before-encryption.md). `FramesTest` keeps its frame sizes and slices, and `NettyTransportTest` checks that nothing is compressed. **Was weaker**: no test sent a wrong length any more. Repaired in `FramesTest`, which fails without the reader's check. |
| `stored-format.txt` | Stricter: it only gains types and trailing components, and two types moved with the same tags. A listing generated from the classes of 0.3.0 passes too. |
| `HistoryChecker` | As the second and third reviews say. The omitted statements get no wider excuse: 57014 is accepted only for one that has a timeout or a cancel request, and the other refusals only in the new transactions. |
| `ReferenceEngine` | As strict. Its 25001, 54000 and texts of two statements apply only to new statements, and are expected rather than tolerated. |
| `SchemaChanger`, `RunHistoryCommand` | Stricter: the old DDL at the same pace, more DDL, and the checks `starvation` and `damaged_table`. |
| `RunFreightCommand` | As strict: the steady phase can only become longer. |
| `DdlPlannerTest` | As strict: the undo step has moved, and only a new field is ignored. |
| `BackupTest` | As strict: it shares its helpers. |
| `DriversTest`, `RestoredUsersTest`, `MemoryPoolTest`, `MemoryBoundsTest` | They gain tests, and keep their assertions. |
| 166e248d | Accepted. `SingleNodeFixture`, `OpenCursorTest`, `CatalogChangeTest` and `TruncatedRunTest` are stricter. `RestoreTest` waits for a later horizon. `MemoryBoundsTest` gives the release of memory 30 s, which a leak would still exceed. |
| cdb6468b, 32fa14eb | Accepted. The first changes the draws of the new property only, and the second only this file. |

P1 to P3 in `promises.md` are stronger than in 0.3.0. Three sentences are narrower:

| Sentence | Verdict |
|---|---|
| COMMIT validates every "data error" | No change of behavior: 0.3.0 had the same exceptions in `transactions.md`. |
| A read-only transaction gets 40001 for a reassigned name | **Weaker than 0.3.0**, as the recorded cost of [K35](bug-k35-name-later-than-snapshot.md): a table created after the snapshot now gives 40001, where 0.3.0 returned no rows. The page omitted that case, and now says "introduced or reassigned". |
| A client needs a socket timeout "and" keepalive, formerly "or" | Advice on clients. No behavior of the server changed with it. |

Nobody else has reviewed the two repaired tests.

### Other seeds, on eb34ab80

| Test | Runs | Failures |
|---|---|---|
| Properties of `ReplicaModelTest`; `CheckpointRollbackTest`; `MergeCursorTest` | 204; 600; 120 tries | 0 |
| `CommitSimulationTest`, seeds from 700,000 | 8,000 ordinary, 8,000 interactive, 2,000 with short pages | 0 |
| `ViewSimulationTest`; `ViewPredicateSimulationTest`, seeds from 700,000 | 400; 400 | 0 |
| `RandomStatementTest`, seeds from 700,000 | 150 | 3, each with the same error on 0.3.0 |

Seeds 700067 and 700135 exceed the limit of 10,000 operators (54001). Seed 700023 gets 21000 under `LIMIT 0`, as PostgreSQL does without that clause.

## Sixth review

By another reviewer of changed tests, a model that wrote none of these changes. It covers eb34ab80 to 8f35d992.

| Check | Verdict |
|---|---|
| `MemoryBoundsTest` | **Was weaker**: the replacement of `textsOfValidatedQueriesCountUntilTheirTransactionEnds` has more and longer texts, but no longer checked that they count. Repaired with the old bound. |
| `DroppedIndexTest`, `FramesTest` | The fifth reviewer's repairs are accepted: both are stricter. |
| `BoundPortalTest` | Stricter: the expected failure of K302 must now pass, with an exact response. |
| `CatalogChangeTest` | Stricter: the expected failure of K255 is now an ordinary case, with the same query and DDL. |
| `KnownViewIssuesTest` | The expected failure of K154 has 24,901 more rows, because its old case is fixed. `ViewStorageTest` bounds the reads of a similar small view. It gains the expected failure of K380. |
| `definitions-0.2.0.backup`, `definitions.sql`, `UpgradedDefinitionsTest` | As strict: the script only gains statements, the backup has all earlier view texts, and the old assertions are unchanged. They gain the expected failure of K420. |
| `ReleaseCompatibilityTest` | Stricter: it also checks the outcomes in the backup of 0.3.0. |
| `CheckpointRollbackTest`, `ClusterControllerTest`, `CostlyExpressionTest`, `EarlierBackupTest`, `ForceRejoinTest`, `LargeQueryTest`, `LiveTransactionPropertyTest`, `ResubmissionTest`, `SkippedConflictsTest`, `ViewStorageTest`, `ViewUpgradeTest`, `WritesBeforeDdlTest` | They gain tests. The existing ones keep their assertions, seeds and workloads. |
| `BatchTimeoutTest` | New. The fix of K473 adds a case, and keeps the first. |
| `FakeCoordinator`, `SimulatedController`, `TestCluster` | As strict: a new signature, a limit that is off by default, and a shared method. |
| `stale-view.patch` | It plants the same bug in a changed line, and `ViewPropertyTest` detects it. All other patches apply, and were not run. |

Each known issue of the README has a journal file and an expected failure. Those of K154, K355, K380 and K423 depend on timing, and may pass; that of K154 did in one of two runs.
Nobody else has reviewed the repaired test.
