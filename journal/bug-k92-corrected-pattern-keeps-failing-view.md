# K92: a join view fails briefly after a stack overflow was corrected

**Found by** the independent tester of the fixes to views, a model.

**Symptom.** Reads get 54001 for 1 to 2 s after the correction.

**Cause.** From reading: a reader evaluates the changes since the progress of the hidden table, which include the failing row. `FragmentChanges.requiresRecomputation` does not hold for 54001.

**Fix.** It now does, so the reader evaluates the definition, which has only the current rows. A read whose current rows overflow the stack does so twice.

**Test.** `CostlyExpressionTest.joinViewIsReadableOnceARowThatOverflowsTheStackIsCorrected`.
