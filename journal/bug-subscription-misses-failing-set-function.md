# A subscription missed a row that fails a set-returning function

**Found by** the independent tester of the fixes to views, a model.

**Symptom.** Without a snapshot, a subscription sent such a row as deleted if another one failed at the start. It is a sibling of K45.

**Cause.** `Plans.canFail` tested only expressions, so the query was not evaluated at the start.

**Fix.** Every set-returning function but `unnest` counts as fallible.

**Test.** `FailingRowTest.subscriptionWithoutASnapshotFailsIfItsSetFunctionFailsAtTheStart`.
