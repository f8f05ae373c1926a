# K154: a read of a deeply nested view takes seconds after small writes

**Found by** the independent tester of views, a model.

**Symptom.** After six writes to tables of under 10 rows, a read of a materialized view with windows, full joins and a correlated subquery over another view takes about 5 s.
Its definition takes at most 0.1 s. Release 0.3.0 has it too.

**Cause.** From thread dumps and reading: the view is a chain of hidden tables. `MaintainedFragmentReader` corrects a lagging one by computing the change of its definition.
That loads the hidden tables below it at both timestamps, and each of these loads computes its own corrections. So the work multiplies with each level, for maintainers too.

**Open.** No fix has been attempted. Sharing the corrections of a hidden table among the loads of one statement is the likely fix.

**Test.** An expected failure in `KnownViewIssuesTest`.
