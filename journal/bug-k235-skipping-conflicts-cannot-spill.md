# K235: ON CONFLICT DO NOTHING with several constraints cannot spill

**Found by** a review of the code, by a model, and reproduced on a heap of 1 GiB by the fixer of memory, a model.

**Symptom.** With two unique constraints and no conflict target, 1 million narrow rows complete and 2 million get 53200. Nothing is written, and other
sessions are not affected. With one constraint, 2 million complete.

**Cause.** Whether a row is skipped depends on which earlier rows were, so [one function](planner.md#on-conflict) receives all rows as one array.

**Open.** It needs an operator that spills an ordered input and its sets of keys, and still catches up. That was not attempted.

**Test.** `KnownMemoryIssuesTest.skippingConflictsOfTwoConstraintsMayExceedStatementMemory`, expected to fail.
