# K9: a predicate on a view truncated a cached group

**Found by** the independent tester of views, a model.

**Symptom.** After a read of an aggregate over a join with `hub = 1 AND (status = 'held' AND n > 5 OR status = 'late' AND n > 2)`, or with
`status = current_setting(...)`, other reads of `hub = 1` returned two of four rows. Writes committed those sums, views on the view stored them,
and a DELETE in another group made the read fail with "group has -1 rows".

**Cause.** Two analyses of one filter disagreed. The access path came from every restriction that the filter implied. The definition and its
corrections were narrowed only by whole conjuncts on group columns that cannot fail. A part of the stored rows was thus taken for the result of a
wider read, and cached under it.

**Fix.** `Optimizer.createViewScan` derives both from `ViewFragment.selectKeyConjuncts`, and accepts no access path from its caller. So that such reads
keep their index, that method now also yields the group conditions of an OR, and comparisons with a value that fails for all rows or for none.
Hidden tables that are already wrong are [rebuilt by the upgrade](bug-k55-upgrade-keeps-old-plans.md).

**Cost.** A read by `current_setting()` no longer uses the cache of anchored groups.

**Test.** `ViewPredicateSimulationTest` compares views with their definitions under random predicates, each followed by a wider read: cold,
cached and after a transaction's own writes.
