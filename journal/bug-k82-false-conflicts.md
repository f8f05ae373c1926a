# Transactions got 40001 without a conflict

Found by the independent tester who followed up leads, a model.

## FOR UPDATE across a leader change

- **Symptom.** COMMIT failed after a leader change if the transaction had used FOR UPDATE.
- **Cause.** Locks were not in the log, so `LockHistory` counted every snapshot older than the leader as a conflict.
- **Fix.** A locker's entry has a `RowsLocked` record. Each log replica keeps the history in its `AppliedState` and in its snapshots, and a new sequencer starts from a copy.
- **Rejected.** Validating the locked rows against the workers' history. A locker that leaves its row unchanged is not in that history, so two lockers of one row could both commit.
- **Cost.** About 6 bytes of log for each locked row. With 390,000 locked rows, 12 MiB of heap on each log replica, and 6 MB in a snapshot if all are within the history retention.
- **Test.** `LockFailoverTest`, `LockHistoryTest`, and `CommitSimulationTest`, whose new leaders start from an encoded snapshot.

## An open savepoint

- **Symptom.** With an open savepoint, a statement in COMMIT's pipeline runs at the snapshot, and conflicts with later changes.
- **Cause.** `TransactionMachine` answers the queued statements before the commit if any savepoint exists.
- **Status.** Open. `KnownTransactionIssuesTest.savepointAddsNoConflictToThePipelineOfCommit` is expected to fail.
