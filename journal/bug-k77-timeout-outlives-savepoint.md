# A timeout outlived ROLLBACK TO SAVEPOINT

Found by the independent testers of transactions, commit and clients, which are models.

- **Symptom.** Open cursors, later statements and COMMIT failed with the 57014 of an earlier statement.
- **Cause.** Cursors and dataflows kept the fired `Cancellation`, and the rollback waited for the log under it.
- **Fix.** A session has one `Cancellation`, which each pipeline resets. A rollback never waits. A cursor that itself failed stays failed.
- **Cost.** None known.
- **Test.** `OpenCursorTest.timeoutOfAnotherStatementEndsWithItsSavepoint` and `SavepointSimulationTest`.
