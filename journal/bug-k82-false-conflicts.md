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

- **Symptom.** With an open savepoint, a statement in COMMIT's pipeline ran at the snapshot, and conflicted with later changes. So did one before SAVEPOINT, RELEASE or COMMIT AND CHAIN.
- **Cause.** A commit round consumes its transaction, which must outlive a failed statement if the client can return to a savepoint. So `TransactionMachine` answered the queue first.
- **Fix.** The queue is evaluated at the snapshot without being answered (`tryEvaluateLastStatements`). If it succeeds, the commit catches that evaluation up, and otherwise it is answered as before.
  SAVEPOINT and RELEASE wait in the queue.
- **Rejected.** Keeping the transaction after an error that holds only at the commit timestamp. Its snapshot would contradict that error, so that remains 40001.
- **Cost.** A queue that fails is evaluated twice.
- **Test.** `CommitPipelineTest`.
