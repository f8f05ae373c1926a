# K840: a resumed pipeline had a later now()

**Found by** the independent tester of the fixes of request ids, a model.

**Symptom.** A split pipeline archived stale holds, failed before deleting them, and was resubmitted. The DELETE had a later cut-off, and lost rows.

**Cause.** Each submission started its own clock.

**Fix.** The outcome of a statement that can read the time records `now()`, for 8 bytes. Its replay sets the shared `TransactionStart`, which also the statements that are already queued apply. Refusing to resume would have failed every insert with a default of `now()`. The rest of a pipeline that is sent under a new id still has a later time.

**Test.** `ResubmittedQueryTest.resumedPipelineKeepsTheTimeOfItsCommittedPart`.
