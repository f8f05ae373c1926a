# K165: timed out write fails resubmission

**Found by** the independent tester of the core, a model.

**Symptom.** The resubmission of a committed block gets TM002 for a write that had timed out and was rolled back to a savepoint.

**Cause.** `ResubmittableTransaction.bufferWrite` records no failed write after a cancellation.

Nothing recorded an aborted COPY, a refusal under load or a write that could not be planned either.

**Fix.** The session collects these failures (`UnorderedWrites`), and the outcome lists them. Where the data or the parameters never arrived, only the user and the text identify the write. Such an entry answers only a statement that would otherwise get TM002. Replaying it in order was rejected, because a write that was retried after its timeout would then fail in every resubmission.

**Test.** `ResubmissionTest.returnsTimeoutOfUndoneWriteUnlessItsRetrySucceeded`, `returnsErrorOfAbortedCopy` and `returnsErrorOfUndoneWriteThatHadNoPlan`.
