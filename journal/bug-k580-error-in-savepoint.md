# K580: an error in a savepoint ends its block, or fails every retry

**Open.** No fix has been tried.

**Found by** the independent testers of recorded histories and of constraints, both models.

**Symptom.** A savepoint that is sent with COMMIT gets 23503 and ends the whole block, if a parent was deleted meanwhile and the block touches a deferrable key. A block that rolls back a large write with both a duplicate key and a foreign key violation gets 40001 in every attempt, without any other session.

**Suspected cause,** from reading the code. `LiveWrites.commit` takes the violation of an immediate key for that of a deferred one. `LiveTransaction` defers the key probes of a staged statement but not of a discarded one, so two passes report two errors.

**Expected failure.** `errorInASavepointThatIsSentWithCommitLeavesTheBlockOpen` and `blockCommitsAfterRollingBackALargeInsertWithTwoViolations` in `KnownTransactionIssuesTest`.
