# K1184: a subscription to a materialized view kept its old plan after `raise-version`

**Found by** the independent tester of the SQL fixes, a model. The fix of [K1142](bug-k1142-subscription-resumes-across-raise.md) was incomplete, and no release had the bug.

**Symptom.** The subscriber held `('all', NULL, 2)` and the view `(NULL, NULL, 2)`, without an error.

**Cause.** `PlanDependencies` ignored a new plan of a materialized view, because only the raise changes what such a view means.

**Fix.** A new plan with a new planner version ends the subscription with 40001.

**Cost.** It also ends one whose rows are the same.

**Test.** `Release6UpgradeTest.raiseEndsRunningSubscriptionsToReplannedViews`.
