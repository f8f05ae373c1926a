# Review of the tests changed after 29c0bd26

By an independent tester, a model. It wrote none of these changes, except those in the last row of the first table.

## Tests

| Test | Verdict |
|---|---|
| `AtomicModeTest`, `ExplicitTransactionTest`, `HistoryCheckerTest` | As strict. The removed cases asserted the refusal of DDL inside a transaction, which is gone. `CREATE TABLE AS` in split mode must still be refused |
| `SessionModel` | **Weaker in one point:** it now accepts 40001 for any transaction with DDL, also for a lone DDL statement in atomic mode, which used to commit by itself. Results and effects are checked as before |
| `RequestScript` | Stricter: three times as much DDL. That changes the script of each seed |
| `SnapshotAcrossDdlTest` | Stricter: it demands the snapshot's exact rows where it demanded 40001, and still 40001 at COMMIT |
| `ConcurrentDefinitionTest` | Stricter: the expected failure K407 must now pass |
| `CommitScenarioTest` | Stricter: at most 33 reservations for the parameter that had no bound |
| `ContendedWriteProgressTest` | As strict: it now uses all seven maxima, because the planner omits unused ones |
| `KnownKeyListIssuesTest` | Deleted. **Its timeout of 3 s for 200,000 keys has no successor,** but it was allowed to fail. `LongKeyListTest` checks the division of a list, and `LargeQueryTest` exact results |
| `StagedCatchUpTest` | As strict: the same 300 seeds, limits and assertions, now in `CatchUpScenario` |
| `StatementParserTest`, `unsupported.sql` | As strict: forms that now work were replaced by ones that are still refused |
| `KeyspaceTest` | As strict: it drops the other keyspace before the merge runs instead of during it, under the same pin and with the same assertion |
| `WorkloadCommandTest` | As strict: its planted fault now affects one truck of the last generator, and must still be found |
| `MergeCursorTest`, `ReplicaModelTest`, `ForceRejoinTest`, `RestoreTest`, `PointInTimeRecoveryTest`, `freight.sql` | Stricter: more cases under the same assertions |
| `AppendWindowTest`, `BackPressureTest`, `CarrierLoopTest`, `ContentionTrackerTest`, `LargeQueryTest`, `OverloadOrderTest`, `ReadServiceTest`, `ReplicaChooserTest`, `ScriptedStatementTest`, `SeveralMaximaFoldTest` | Stricter: only additions |
| `SimulatedCluster`, `RequestRecorder` | As strict. Look-ups get the same faults, lags and check of their timestamp as other reads |
| `DatabasePair`, `DiskControlTest`, `FakeCoordinator`, `OpenLoopTest`, `PipelineSimulation`, `PostgresServer`, `PrefixScanTest`, `ReferencedChunkTest`, `ReplicaBehaviorTest`, `ReplicaSpaceTest`, `SessionFenceTest`, `SimulatedClient`, `SimulatedConnection`, `SimulatedController`, `TestDisks`, `TestReplica` | No assertion changed |
| `WorkerBenchmark` | No test. Its phase `page` now runs its stated tenth of the reads |
| `PrivilegeTest`, `privileges.sql` | New in this release. As strict as their first versions: a COMMIT after REVOKE must still write nothing, now with 40001, and the next write must get 42501 |
| `SlowStatementTest`, `TransactionalDdlTest`, `analytics.sql`, `BackgroundThrottleTest` | New in this release, and at least as strict as their first versions. The last sleeps 2 ms so that a slice ends |
| `ArchiveSimulationTest`, `MemoryStore`, `ReferenceEngineTest` | The tester's own additions: one test, and one more SQLSTATE that must occur |

These merged last:

| Test | Verdict |
|---|---|
| `SnapshotAcrossDdlTest`, at 2ead11ec | **Weaker in one point:** it no longer asserts what `UPDATE ... RETURNING *` shows, and accepts 40001 from the write or from COMMIT. It follows a documented change: a query that names a later column must now return its default, where it had to fail with 40001 |
| `MigrationToolsTest`, `PrivilegeTest`, `ScriptedStatementTest`, `dump_source.sql`, `StatementParserTest`, `unsupported.sql`, at 2ead11ec | As strict: additions for generated columns, and one form that is still refused in place of one that now works |
| `BulkRateLimitTest` | As strict: the gauge for no limit is 0 instead of infinite, and one assertion is new |
| `ForeignKeyCatchUpTest`, `SimulatedSession` | As strict: one new test, and a simulated session now has its user name, as after a login |

The planted bugs that changed name the same tests as before. They were not run for this review.

## Workloads

| File | Verdict |
|---|---|
| `BatchTransactions`, `ReferenceEngine`, `Statements`, `Feature` | Stricter: a migration is replayed where DDL was expected to be refused |
| `HistorySchema`, `OperationGenerator`, `StatementShape` | The tester's own additions of foreign keys and MERGE. They replace 13% of the small read-dependent writes |
| `ClientSession`, `Database`, `KeepAliveSocketFactory`, `ClientPool` | As strict. Clients of `freight` now avoid a silent host for 10 s, which shortens the stalls that they measure. The history checker's sessions do not |
| `FreightState`, `GeneratorShare`, `Corrections`, `Ingest`, `Pipelines`, `Reads` | The same checks, with another assignment of trucks to generators |
| `FreightSessions`, `HoldSweep`, `OpenLoop`, `SessionLoops`, `TaskGroup`, `PeakMix` | The same checks and rates. Short requests now run on event loops, so compare releases only with one generator |
| `FreightReport`, `GeneratorResult`, `LatencyRecorder`, `LatencySummary`, `ProgressReporter`, `RequestKind`, `RunFreightCommand`, `RunOptions` | No check changed |
