# K193: a resubmitted write that is rolled back reports another write's row count (open)

**Found by** the independent tester of the fix of K94, a model, in 1 of 158 random resubmissions.

**Symptom.** A request runs an UPDATE, rolls it back, and commits the same UPDATE with another row count. Its resubmission reports the second count twice. Nothing is written twice.

**Cause.** `OutcomeReplay.replayStatement` tries the committed output before the undone writes, because an outcome does not record which block they belonged to.

**Open.** No fix was attempted. Trying the undone writes first would give the wrong count to a resubmission that leaves the undone block out.

**Test.** `ResubmissionTest.undoneWriteKeepsItsRowCountBeforeAnEqualCommittedOne` is expected to fail.
