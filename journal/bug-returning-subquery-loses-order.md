# RETURNING with a subquery lost the order of constant rows

**Found by** the independent tester of the fixes to snapshots and DDL, a model.

**Symptom.** A staged INSERT of constant rows returned them out of order if a row that a subquery in RETURNING reads changed. It is a sibling of K39.

**Cause.** Whether the rows depend on a table was decided before RETURNING was bound.

**Fix.** `WriteTarget.finishWrite` decides again once the subqueries are attached.

**Test.** `OrderedInsertTest.constantRowsAreReturnedInOrderWhileOneOfThemChanges`.
