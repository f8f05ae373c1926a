# K160: rows under wrong columns

**Found by** the independent tester of clients, a model.

**Symptom.** If DDL committed during a `SELECT *` that followed a write in its transaction, values arrived under other columns' names, or the query got XX000: 8 times in 1,416 transactions.

**Cause.** A portal describes its rows with the last plan that it has handed out. `ResubmittableTransaction.executeQuery` asked for one more, with the latest catalog, after the query had started, only to learn whether it reads a table.

**Fix.** `ClusterTransaction.runValidatedQuery` takes that from the plan that runs. The other calls of the planner precede an evaluation or follow its result.

**Not changed.** In a block, `SELECT *` shows a column that was added after the snapshot, with its default. PostgreSQL 18 does the same under REPEATABLE READ.

**Test.** `TransactionScenarioTest.queryAfterWriteIsNotPlannedAgainOnceItHasStarted`.
