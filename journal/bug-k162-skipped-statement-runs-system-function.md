# K162: skipped statement runs system function

**Found by** the independent tester of clients, a model.

**Symptom.** A statement that is skipped after a failed write of its pipeline can still purge outcomes, fence an id or terminate a session.

**Cause.** From the code: queued statements are evaluated before an earlier one's error is known, and `Workspace.readSystemRelation` runs the function then.

**Fix.** A statement that calls a system function first has the queue answered, as a Flush does. Deferring the call within a commit round was rejected: the round evaluates at an older timestamp, so an earlier statement can still fail afterwards.

**Cost.** In atomic mode, the results before such a call are validated as inside BEGIN, so that batch can get 40001.

**Test.** `ResubmissionTest.skippedStatementCallsNoSystemFunction`.
