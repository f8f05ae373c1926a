# K165: timed out write fails resubmission (open)

**Found by** the independent tester of the core, a model.

**Symptom.** The resubmission of a committed block gets TM002 for a write that had timed out and was rolled back to a savepoint.

**Cause.** `ResubmittableTransaction.bufferWrite` records no failed write after a cancellation.

**Open.** No fix was attempted, and there is no test yet.
