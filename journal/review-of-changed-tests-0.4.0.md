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

Nobody else has reviewed these replacements.
