# Review of the checks that three restructurings changed

By an independent tester, a model. No test was deleted. Every planted bug applies, which does not show that it compiles.

## Transactions of the gateway

8f582720, dcf32732, 9b023179, e78165ab and a5211e7f.

| Check | Verdict |
|---|---|
| `rule-5-unlogged-error.patch` | Broken: it still applied, but constructed the deleted `RoundResult`. It now constructs a `CommitReport` |
| The other 20 patches that moved | The same bugs under new names |
| `BatchTimeoutTest` | Stricter: K474 is no longer an allowed failure |
| `RowFoldTest` | As strict. It compares the number of committed transactions instead of statements, and both sides have the same boundaries |
| `CommitSimulationTest.verifyFinalState` | Stricter: a table of the model that is missing from the catalog now fails |
| `PipelineClient` | Stricter: a write after a failed simple Query is no longer excused for lacking its id |
| `SimulatedClient` | As strict. Its queries use the direct path, but its autocommit writes use a `Transaction`, which sessions no longer do. Both end in `PipelineCommit`, and `PipelineSimulationTest` and `DirectExecutionTest` run the direct path |
| `SimulatedGateway` | Weaker in dcf32732, where sessions stopped sharing their sequence client. 9b023179 restored that |
| `FakeCoordinator`, `ScriptedSession`, `InteractiveTransaction`, `LockSimulationTest`, `ViewPredicateSimulationTest`, `SavepointSimulationTest`, `SessionActivityTest`, `RequestRecorder`, `FreightMix`, the moved classes | The same assertions through new signatures |

## The table of reservations

704976b0, cafdbe14, 19fee655 and 2ddc1b42.

| Check | Verdict |
|---|---|
| `CommitScenarioTest` | Stricter: the case of K111 must now pass, with the same limits |
| `SequencerTest`, stages and claims | As strict. `Deferred` replaces `Mismatch`, and both sides of the idle timeout are still checked, 1 microsecond earlier. A later reader now has the current timestamp instead of the largest |
| `ReservationOrderTest` | As strict. The test of two tables calls `RangeLimiter`, which now has that rule |
| `RowLeasesTest` | Stricter: it also checks the timeout of a wait, and that a renewal does not end one |
| `SimulatedCluster`, `LockFailoverTest` | Stricter: `ReservationInvariant`, and one more test |
| `CommitSimulationTest`, `ViewSimulationTest` (941ab050) | As strict: after healing, the deadlock error replaces the former lock conflict as the one further permitted error |
| `HistoryCheckerTest` | Three more tests. A hold now starts at its first result instead of its snapshot, which waiting lockers require |
| `FoldQueueTest`, `SequencerFixture`, the two `rule-8` patches | New signatures only |
| `RequestAuditor` (6b462cc8) | Correct. It accepts 55P03 only from a transaction that starts with a NOWAIT query, and only if a conflicting attempt overlapped that query. The query of a resubmission does run again, but the manual did not say what 55P03 means for a retry; it now does. The auditor's attempts also excuse other clients' skips, as any attempt does |

## Full disks

e6dd836d, f6720974, ea34fd70, ea49f591, 850983b5 and 5d2bf064.

| Check | Verdict |
|---|---|
| `FaultKind.STOPPING_KINDS` | The new `FULL_DISK` is loose: the campaign restarts its target without a violation, even in the half of the cases in which no write fails. A worker that exited on ENOSPC would pass. `WorkerRecoveryTest` covers that rule, and a stop under `FULL_CLUSTER` is a violation |
| `Interruption.SQL_STATES` | Accepts 53100 like 53000, even in a run without a disk fault. The replay still demands that such a statement has no effect |
| `ReplicaSpaceTest` | The same condition, with a timeout of 5 minutes and an entry per poll. It does not bound the delay before an index build is retried |
| `FullDiskTest`, `DiskControlTest`, `WorkerRecoveryTest` | Only additions |
| `ReleaseArchive` | Omits the file `reserve`, which holds no data |
| `ClusterControllerTest`, `ReplicaRemovalTest`, `SequencerTest`, `StaleCommitTest`, `ReusedAddressTest`, `VersionPolicyTest`, `SharedFollowerTest`, `KeyspaceTest`, the fixtures, two patches | New signatures only |

## What was tried

Five planted bugs in the restructured gateway were run, and `CommitSimulationTest` detected each: `rule-5-unlogged-error`, `rule-3-staged-keys`,
`transaction-write-skew` and both `applied-twice`. The direct path and `StepList` were read against the code that they replace, and tested on three nodes without node failures. There was no find.

| Test | Count |
|---|---|
| Random transactions in atomic mode against a model: writes of 1 to 12,000 rows, savepoints, 22012, 23505, timeouts, unrelated DDL, resubmissions. A model that ignored the rollback after an error failed in 4 of 16 seeds | 400 transactions, 149 resubmissions, 21 timeouts |
| Autocommit pipelines of both modes that race with a timeout or a cancel request, read through another gateway | 222, of which 67 got 57014 |
| A prepared query on another gateway after a swap of two tables, and after the replacement of a view | 48 each |
| ROLLBACK, ROLLBACK TO SAVEPOINT and DDL after an INSERT of 520,000 rows | 6 cases |

The repairs of the rejoin rule (5eb3271a, af363909) were only read, and agree with the [safety arguments](../docs/log.md#safety-arguments). The wait in `transferLeadership` came without a test of its own; it affects only availability.
