# K933: a corrected key change streamed its first evaluation

**Found by** the independent tester of the fix of K772, a model. No release had it.

**Symptom.** An UPDATE changed a primary key, and another session updated that row before the commit. A publication of only some operations sent the first evaluation too, so its consumer kept rows that no commit had.

**Cause.** In a catch-up, `AffectedStatements` listens to the statements in place of `ChangeRouter`. It did not forward `addRowUpdate`, which had an empty default. So `StatementOperations` kept the first move, and saw neither its retraction nor the new one.

**Fix.** It forwards that call, and `ChangeListener` has no default methods, so the compiler finds such an omission.

**Wrong guess.** The report blamed `LiveStatement.reset()`. A key change makes its transaction staged, and only small ones are reset.

**Cost.** One more call for each row that a catch-up corrects.

**Test.** `PartialPublicationTest.correctedKeyChangeSendsOnlyItsLastEvaluation`.
