# K96: the upgrade refuses some views that worked

**Found by** the independent tester of the fixes to views, a model.

**Symptom.** Reads failed with 0A000 until the view was created again: materialized views with `'today'::date - 7`, views of 0.2.0 with `'now'`, natural joins after a rename, and an OR whose indexes had changed.

**Cause.** Every view was planned again from its text. The catalog has neither the names nor the context of a view's creation, and `ViewReplanner` refuses what it cannot infer from the stored plan.

**Fix.** A view keeps its stored plan and gets only new storage, unless `PlannerFixes` finds a feature in it that a later release has fixed. Of 438 views of 0.3.0 under
renames, drops and changes of indexes, 82 were refused and now none is. Of 422 views of 0.2.0, 103 were refused and now 13 are.

To check the list of fixes, each earlier release stored the queries of the SQL test scripts as about 500 views. After the upgrade, no kept plan gave other rows than its text.

**Cost.** A fix of the planner must be added to `PlannerFixes`; otherwise an old view keeps the answer of its release.

**Second fix.** Of 700 views of 0.2.0 (35 queries, plain and materialized, under ten sets of renames), 89 were still refused. Release 0.3.0 had added a sort or a tie-breaker to each, so
no reading gave the stored plan exactly. Before it refuses, the replanner now searches for a reading that equals the stored plan apart from those (`UnorderedPlan`). It accepts that reading
unless moving one name to another column gives a second such plan.

**What remains is an upgrade step.** The stored plan of 0.2.0 lacks a column that only a view's ORDER BY names. Such a view is refused; see
[K420](bug-k420-upgrade-sorts-by-other-column.md). A view is also refused if another fix changes its plan while its names or its context are in doubt. Keeping the stored plan then would keep a wrong answer.

**Tests.** `UpgradedDefinitionsTest`, and `keepsAPlanThatNoFixAffects` and `addsASortAfterNamesWereExchanged` in `ViewUpgradeTest`.
