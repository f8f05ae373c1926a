# A lock of a whole table misses a changed row

Found by the independent tester of recorded histories, a model.

- **Symptom.** With FOR UPDATE in a correlated subquery, COMMIT succeeds although another session changed a column of the locked row that the statement did not select. The history stays serializable.
- **Cause.** Such a clause covers its table, and `ClusterTransaction.lockRows` then validates no query of the rows. `LockHistory` knows only other lockers.
- **Status.** Open.
- **Test.** `KnownTransactionIssuesTest.changeOfARowThatASubqueryHasLockedFailsTheCommit`, expected to fail.
