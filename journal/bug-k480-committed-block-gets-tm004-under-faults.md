# K480: the resubmission of a committed block gets TM004 under faults

**Found by** seed 2572 of `DirectExecutionTest`, in a run of up to 3,000 seeds. It is open.

**Symptom.** As in [K403](bug-k403-committed-block-gets-tm004.md), a block with a write whose `RETURNING` rows were undone by `ROLLBACK TO SAVEPOINT` was sent twice under one request id.
One session got TM001. The other, with other injected faults, got TM004 and stayed in a failed block. The tables were equal, so nothing was written twice.

**Cause.** Not traced. Both sessions run this block as a transaction, so the guess is that a failed call changes when the write is evaluated, and with it whether the error is deferred.

**Why it is not fixed.** It was found after the last independent check of the request ids. A look-up of the id, which TM004 asks for, gives the right answer.

**Test.** `DirectExecutionTest.resubmittedBlockGetsTheSameErrorOnBothPaths` is expected to fail.
