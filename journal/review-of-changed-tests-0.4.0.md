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
