# K92: a join view fails briefly after a stack overflow was corrected

**Found by** the independent tester of the fixes to views, a model.

**Symptom.** Reads get 54001 for 1 to 2 s after the correction.

**Cause.** From reading: a reader evaluates the changes since the progress of the hidden table, which include the failing row. `FragmentChanges.requiresRecomputation` does not hold for 54001.

**Open.** No fix has been attempted.

**Test.** An expected failure in `KnownExpressionIssuesTest`.
