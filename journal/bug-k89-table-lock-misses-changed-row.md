# A lock of a whole table misses a changed row

Found by the independent tester of recorded histories, a model.

- **Symptom.** With FOR UPDATE in a correlated subquery, COMMIT succeeds although another session changed a column of the locked row that the statement did not select. The history stays serializable.
- **Cause.** Such a clause covers its table, and `ClusterTransaction.lockRows` then validates no query of the rows. `LockHistory` knows only other lockers.
- **Fix.** At COMMIT, the transaction's reads of such a table become a query without a plan that any update or deletion invalidates (`LiveTransaction.requireReadRowsUnchanged`). Validating the whole table was rejected, because no such transaction could then commit beside a writer.
- **Cost.** Rows of that table that the transaction read without the clause count as locked too.
- **Test.** `LockingClauseTest.changeOfRowThatClauseOfWholeTableReadAborts` and `changeOfRowBehindLockedViewAborts`.
