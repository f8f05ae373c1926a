# K45: a subscription without a snapshot sent a failing row as deleted

**Found by** the independent tester of views, a model.

**Symptom.** One row failed the query at the start and was corrected. When another row failed, the subscription sent its removal and went on.

**Cause.** A resumed dataflow counts errors from its start, so the new error cancelled the retracted one.

**Fix.** If its query can fail, such a subscription first evaluates it at the starting timestamp, and ends if it fails there. That costs one evaluation, in constant memory.
Ending at a negative count would be free, but misses a transaction that corrects one row and breaks another.

**Test.** `FailingRowTest.subscriptionWithoutASnapshotFailsIfItsQueryFailsAtTheStart`.
