# K403: the resubmission of a committed block got TM004

**Found by** the independent tester who checks a record of clients' requests, a model. 0.3.0 does not have it.

**Symptom.** A pipeline with BEGIN, a write with RETURNING, ROLLBACK TO SAVEPOINT and COMMIT was sent twice under one request id. The second got TM004, which says that a transaction has not run.

**Cause.** The outcome lacks the rows of the undone write, so that write failed at once with TM001. The rest of the pipeline was skipped, and nothing had compared it with the outcome.

**Fix.** If a further statement has caused the evaluation of such a write, the error is deferred like that of a committed write, and the rest runs first.

**Cost.** A block that is still open after that pipeline cannot continue with ROLLBACK TO SAVEPOINT; its COMMIT gets TM001 too.

**Test.** `ResubmissionTest.runsRestOfPipelineAfterAnUndoneWriteWhoseRowsAreMissing`.
