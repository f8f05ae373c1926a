# An upsert's RETURNING rows lost their order

**Found by** the independent tester who followed up the leads, a model.

**Symptom.** A staged upsert of constant rows returned them out of input order if another session updated one of them meanwhile.

**Cause.** RETURNING got sort keys only if the proposed rows read a table. An upsert also depends on its target, and a catch-up appends the new version of a changed row.

**Fix.** `ConflictBinder` derives the order whenever the proposed rows have one. Such an upsert now sorts its RETURNING rows; the cost was not measured.

**Test.** `OrderedInsertTest.constantRowsAreReturnedInOrderWhileOneOfThemChanges`.
