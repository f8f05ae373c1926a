# K41: correcting a row made reads of another group fail

**Found by** the independent tester of views and a reviewer, both models.

**Symptom.** In a view grouped by `code::int`, the correction of the row `'n/a'` made cached reads of any group fail with 22P02, and so did a transaction's own correction.

**Cause.** A read of stored groups selects them by key, and their changes by a filter on the table, which also selects the rows for which it throws. The
cache and the overlay of own writes added the retraction of an error to rows that never had it.

**Fix.** The `Accumulator` of such a read skips the rows whose group the read does not select. All paths share it. It costs one key test for each accumulated change.

**Test.** `FailingRowTest.correctionOfARowDoesNotFailTheReadOfAnotherGroup`.
