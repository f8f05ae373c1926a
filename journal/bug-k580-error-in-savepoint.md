# K580: an error in a savepoint ended its block, or failed every retry

**Found by** the independent testers of recorded histories and of constraints, both models.

**Symptom.** A savepoint that was sent with COMMIT got 23503 and ended the whole block, if a parent was deleted meanwhile and the block touched a deferrable key. A block that rolled back a large write with both a duplicate key and a foreign key violation got 40001 in every attempt, without any other session.

**Cause of the first.** Statements that arrive with COMMIT are first evaluated at the snapshot, so that any later data error is a conflict. That evaluation left out the deferred keys, so every 23503 was exempt from the rule.
The commit also reported a deferred violation in place of the last statement's result, where a client answers it with ROLLBACK TO. That needed no second session.

**Fix.** The evaluation at the snapshot checks the deferred keys too. If one is violated, the statements are answered and COMMIT gets the error, as in PostgreSQL. Every data error after that is 40001.

**Rejected unbuilt.** Marking the error of a deferred check, as the tester suggested. The sequencer's response would need a new field, and the error would still replace a statement's result.

**Cause of the second.** A staged statement leaves its key probes to the workers, but a discarded one probes first. So the client received 23503, and the next pass found 23505.

**Fix.** A staged statement that fails has its keys checked before its error is sent, so it gets the 23505 that a small statement gets.

**Cost.** Deferred keys are checked twice if a block with a savepoint or a chain sends a read-dependent write with its COMMIT. A parent that is deleted meanwhile then gives 40001 instead of 23503, which the retry gets. A large write that fails in a block waits for one validation of its stage.

**Tests.** In `CommitPipelineTest`: `foreignKeyViolationOfAStatementNeverEndsItsBlock`, `deferredViolationOfTheOnlyStatementFailsTheCommit` and `blockCommitsAfterRollingBackALargeWriteWithTwoViolations`. Each failed before the fix. They replace two expected failures.
