# Review of the tests changed after b39bb77a

By an independent tester, a model, that wrote none of these changes and no product code. The verdicts come from reading the differences, up to 003b3aac.

## Weaker in one point

| Test | What is no longer checked |
|---|---|
| `BulkRateLimitTest` | The minimum rate is measured in seconds 2 to 5 instead of 3 to 6, because the limit now probes above it after that. The new cases demand 80% of the capacity on 1 to 8 gateways |
| `ReplicationProtocolTest` | `changesOfAnAddedPrimaryKeyApplyInOrder` is unchanged, but its `ADD PRIMARY KEY` now rewrites the table. The order of changes under a hidden row id, which a view of 0.4.0 still causes, is left to one new case of `ChangeFeedModelTest` |
| `PlannerRobustnessTest` | The mutation test may take 900 s instead of 60, but only 60 s of its thread's CPU time. Slow planning still fails it; a wait of up to 840 s would not. Seeds and assertions are the same |

## The others

| Test | Verdict |
|---|---|
| `FullDiskTest` | As strict. The ballast no longer shrinks during the set-up while a merge is running. The final free space, the limits and the assertions are the same |
| `FeedConsumer` | As strict. Only an `IOException` of `close` becomes 08006, which the test already accepted from a killed gateway. Reads and comparisons are unchanged |
| `SequencerTest` | As strict. The old case asks for the 500 ms that used to be the cap, and a new one checks the cap of 5 s to the microsecond. The product's bound on a DDL statement's wait is ten times longer |
| `SlowStatementTest` | As strict: a query in the set-up makes the second gateway see the table. No assertion changed, and one test is new |
| `KnownRestoreIssuesTest`, `UpgradedDefinitionsTest` | Stricter: the expected failure K55 must now be refused, with the statement that repairs it |
| The simulations of commits, pipelines, reads, sequences, views, view predicates, locks and advisory locks | As strict: the same seeds, counts, order of draws and assertions, now through `SimulationSeeds` and `LockSimulation`. A positive sum of counts equals one positive count |
| `RandomReads`, `RandomHistory`, `ReplicaModelTest` | Stricter. The existing properties draw the same numbers, and one is new |
| `LookUpClientTest` | As strict for look-ups. Calls without any go to a separate queue, so only the new test asserts anything about probes |
| `SlowLeaderDetectorTest` | Stricter: the old cases now run on separate hosts, where the new rule could also cause a wrong transfer |
| `StatementParserTest`, `unsupported.sql` | As strict: the removed forms now work, and scripts compare them with PostgreSQL |
| `DirectExecutionTest` | As strict: the same 60 seeds and comparison. The new expected failure K480 also passes silently if its seed stops failing |
| `RejoinGateTest` | As strict: one set-up step now retries its change of the replicas, as the controller does. The fault and the assertions are the same |
| `ReleaseCompatibilityTest`, `stored-format.txt` | Stricter: the files of 0.5.0, its archive and all messages are added. No earlier line is removed |
| `ComputedIndexTest`, `LagDetectorTest`, `LastValueTest`, `UserTypesTest` | New in this release, and at least as strict as their first versions. `LagDetectorTest` follows the change of its unit to elapsed time |
| `MigrationToolsTest`, `ManualExamplesTest`, `DroppedIndexTest`, `ValueFormatsTest`, `WorkloadCommandTest` | Stricter: more columns, texts or cases under the same assertions |
| `BackupTest`, `ChangeFeedModelTest`, `ClientSessionTest`, `CommitScenarioTest`, `DiskControlTest`, `DiskPolicyTest`, `HostTimeoutsTest`, `LogFormatTest`, `PooledRequestIdTest`, `ReplicaBehaviorTest`, `RestoreTest`, `RoundedDefaultsTest`, `RowFoldTest`, `ScriptedStatementTest`, `SourceSelectorTest`, `StandbyWarmUpTest`, and the scripts that they read | Stricter: only additions |
| `ClusterCommandsTest`, `DatabasePair`, `DataflowCostTest`, `DebeziumTest`, `FeedConsistencyTest`, `FeedMessage`, `PipelineSimulation`, `SequencerBenchmark`, `SimulatedClient`, `SimulatedCluster`, `SimulatedConnection`, `ViewUpgradeFixture` | No assertion or limit changed |
| `ClientSession`, `HostTimeouts`, `RetryingClient`, `FreightSessions` | The same checks. Sessions of `freight` leave a silent zone sooner and return to it, which changes the latencies that they measure, so compare releases with one generator |

## Earlier edits without a verdict (29c0bd26..b39bb77a)

| Test | Verdict |
|---|---|
| `KeyspaceTest` | **Weaker in one point:** the other keyspace is dropped after the merge is planned, not while it runs. A merge that took an ordinary pin inside `run` would pass. The callback that the test used is gone |
| `SnapshotAcrossDdlTest` | Stricter for queries, which must return the snapshot's exact rows instead of 40001. **Weaker in one point:** after columns were renamed or replaced, it no longer runs `UPDATE ... RETURNING note`, and accepts 40001 from the write or from COMMIT |
| `ArchiveSimulationTest` | Stricter: one new test. `runFaults` makes the same calls and draws as before |
| `SimulatedCluster` | As strict. Look-ups get the same faults, lags, short pages and check of their timestamp as other reads |
| `SimulatedSession` | As strict: it sets the user's name, as a login does |
| `BatchTransactions`, `ReferenceEngine`, `Statements` | Stricter: a migration, MERGE and foreign keys are replayed. The removed rule expected 25001 for DDL inside BEGIN, which now works. The translations of MERGE are equivalent. No DDL inside BEGIN commits a change of a table that other sessions use |
| `HistorySchema` | Stricter: four more tables, which the final comparison of the replicas includes |
