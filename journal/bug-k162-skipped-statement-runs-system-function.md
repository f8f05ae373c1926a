# K162: skipped statement runs system function (open)

**Found by** the independent tester of clients, a model.

**Symptom.** A statement that is skipped after a failed write of its pipeline can still purge outcomes, fence an id or terminate a session.

**Cause.** From the code: queued statements are evaluated before an earlier one's error is known, and `Workspace.readSystemRelation` runs the function then.

**Open.** No fix was attempted, and there is no test yet.
