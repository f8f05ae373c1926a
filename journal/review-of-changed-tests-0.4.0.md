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

The reviewer wrote the two repairs (f3d08435), and nobody else has reviewed them.
