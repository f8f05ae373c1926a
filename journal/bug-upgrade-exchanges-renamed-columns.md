# The upgrade exchanged two renamed columns or tables of a view

**Found by** the independent tester of the fixes to views, a model.

**Symptom.** After two columns below `count(*) FILTER (...)`, or two tables below scalar counts, had been renamed, the upgraded view read each in place of the other. No release had this: it came with [the fix of K55](bug-k55-upgrade-keeps-old-plans.md).

**Cause.** The search for former names ended at the first reading with equal terms. Terms link an aggregate neither to its filter nor to its input, so the exchanged reading had equal ones.

**Fix.** The search ends early only at a plan that equals the stored one apart from access paths and storage ids. Otherwise the number of differing subplans decides among readings with equal terms. A tie, or a search that reaches its limit, refuses the view. Adding the filter to the terms was rejected, because joins and unions have the same gap.

**Test.** `ViewUpgradeTest.tellsTwoRenamedTablesApart`, and three more definitions under its random renames.
