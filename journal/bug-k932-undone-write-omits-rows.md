# K932: after a REVOKE, a resubmitted undone write omitted its rows

**Found by** the independent tester of the fix of K847, a model.

**Symptom.** A request rolled an `UPDATE ... RETURNING` back to a savepoint, and committed. Its user lost UPDATE and resubmitted it. That write returned its row count, no row and no error.

**Cause.** The fix of K847 lets a denied write reach its outcome without a plan. `OutcomeReplay` asked the plan whether an undone write returns rows, because an outcome has no columns for it.

**Fix.** Without a plan, the statement's syntax decides, so such a write gets TM001 as it does without the REVOKE.

**Cost.** None outside resubmissions.

**Test.** `RequestOwnerTest.undoneWriteDoesNotOmitItsRowsAfterRevoke`.
