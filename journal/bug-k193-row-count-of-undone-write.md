# K193: a resubmitted write that is rolled back reports another write's row count

**Found by** the independent tester of the fix of K94, a model, in 1 of 158 random resubmissions.

**Symptom.** A request runs an UPDATE, rolls it back, and commits the same UPDATE with another row count. Its resubmission reports the second count twice. Nothing is written twice.

**Cause.** `OutcomeReplay.replayStatement` tries the committed output before the undone writes, because an outcome does not record which block they belonged to.

**Fix.** An outcome lists the writes of earlier blocks in their order (`EARLIER_BLOCK`), and they answer first while a resubmission repeats them. The session counts those that it has passed, because two undone blocks with equal writes had the same defect. A statement in the pipeline of its COMMIT belongs to no such block, and neither does an attempt before a new assignment of the id, which a retry loop does not repeat.

**Cost.** A resubmission that leaves the undone block out cannot be told from the unchanged one before its COMMIT. An equal write gets the undone result, and the COMMIT gets TM001 if that row count differs from the committed one.

**Test.** `ResubmissionTest.undoneWriteKeepsItsRowCountBeforeAnEqualCommittedOne`, `resubmissionWithoutUndoneBlockNeverCommitsWithItsRowCount` and `randomChainsReturnTheirFirstResults`.
