# K96: the upgrade refuses some views that worked

**Found by** the independent tester of the fixes to views, a model.

**Symptom.** Reads fail with 0A000 until the view is created again. The tester saw it for materialized views with `'today'::date - 7`, views of 0.2.0 with `'now'` or `'today'`, and natural joins or windows after a rename. Since [a wrong reading was fixed](bug-upgrade-reads-other-column.md), it also affects some materialized views with an OR whose indexes have changed.

**Cause.** The catalog has neither the names nor the context with which a view was created, and `ViewReplanner` refuses what it cannot infer from the stored plan.

**Open.** Keeping the stored plan of a view that no fix affects, and rebuilding only its storage, would avoid most of the inference. That was not tried.

**Test.** `ViewUpgradeTest.keepsAViewAfterARenameAndADroppedIndexIsExpectedToFail`.
