# Transactions get 40001 without a conflict

Found by the independent tester who followed up leads, a model.

- **Symptom.** COMMIT fails after a leader change if the transaction used FOR UPDATE. With an open savepoint, a statement in COMMIT's pipeline runs at the snapshot, and conflicts with later changes.
- **Cause.** Locks are not in the log, so `LockHistory` counts every snapshot older than the leader as a conflict. `TransactionMachine` answers the queued statements before the commit if any savepoint exists.
- **Status.** Open.
- **Test.** `KnownTransactionIssuesTest.lockingTransactionSurvivesALeaderChange` and `savepointAddsNoConflictToThePipelineOfCommit`, expected to fail.
