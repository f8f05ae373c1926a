# K1185: a block read two results from one view across `raise-version`

**Found by** the independent tester of the SQL fixes, a model. No release had the bug.

**Symptom.** A block that only read got `('all', NULL, 1)` from a view, after the raise `(NULL, NULL, 1)`, and committed.

**Cause.** A block reads its snapshot with the latest plans, and notices other meanings by retired names. The raise retires none.

**Fix.** If the snapshot is from before the raise, a statement gets 40001 if it names a replanned or newer view, or calls a revised window function.

**Not chosen.** Retiring the view's name would refuse `AS OF` before the raise. Refusing every statement would end long exports of tables.

**Cost.** The block also gets 40001 if this is its first read of the view.

**Test.** `DefinitionChangesTest`.
