# K96: the upgrade refuses some views that worked

**Found by** the independent tester of the fixes to views, a model.

**Symptom.** Reads failed with 0A000 until the view was created again: materialized views with `'today'::date - 7`, views of 0.2.0 with `'now'`, natural joins after a rename, and an OR whose indexes had changed.

**Cause.** Every view was planned again from its text. The catalog has neither the names nor the context of a view's creation, and `ViewReplanner` refuses what it cannot infer from the stored plan.

**Fix.** A view keeps its stored plan and gets only new storage, unless `PlannerFixes` finds a feature in it that a later release has fixed. Of 438 views of 0.3.0 under
renames, drops and changes of indexes, 82 were refused and now none is. Of 422 views of 0.2.0, 103 were refused and now 13 are.

To check the list of fixes, each earlier release stored the queries of the SQL test scripts as about 500 views. After the upgrade, no kept plan gave other rows than its text.

**Cost.** A fix of the planner must be added to `PlannerFixes`; otherwise an old view keeps the answer of its release.

**Open.** A view that a fix affects is still refused if its names or its context are in doubt, as after an exchange of names, or in a natural join of different types. Its stored plan may be wrong, and its text is ambiguous.

**Test.** `ViewUpgradeTest.keepsAPlanThatNoFixAffects` and `UpgradedDefinitionsTest`, which has the remainder as an expected failure.
