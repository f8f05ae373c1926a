# K480: the resubmission of a committed block gets TM004 under faults

**Found by** seed 2572 of `DirectExecutionTest`, in a run of up to 3,000 seeds. The independent tester of clients' records, a model, then showed it without a fault.

**Symptom.** As in [K403](bug-k403-committed-block-gets-tm004.md), a block with a write whose `RETURNING` rows were undone by `ROLLBACK TO SAVEPOINT` was sent twice under one request id.
One session got TM001. The other, with other injected faults, got TM004 and stayed in a failed block. The tables were equal, so nothing was written twice.

**Cause.** A locking query, an advisory lock or a Flush answered the write before the session had read the rest of the block, so its TM001 was not deferred. Any statement that was then skipped made the session add TM004.
The first guess, that it needs a failed call, was wrong.

**Fix.** Each queued write knows whether a statement follows it. A TM001 that is thrown waits for the skipped messages, and becomes TM004 only if `SkippedStatements` finds one beyond the committed transaction.
That also makes TM004 the first error of such a pipeline, which is the one that drivers report.

**Tests.** `ResubmittedQueryTest.committedBlockNeverGetsErrorOfIncompleteRequest`, and `DirectExecutionTest.resubmittedBlockGetsTheSameErrorOnBothPaths`.
