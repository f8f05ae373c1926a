# K220: INSERT ... SELECT of many equal rows stops the gateway

**Found by** the independent tester of sweeps, a model. The fix of K79 caused it, so no release has it.

**Symptom.** Inserting the output of a join with many equal rows into a table without a key ended in an `OutOfMemoryError`, and ignored the statement's timeout.

**Cause.** `OrdinalNode` and `AscendingOrdinalNode` expanded the whole multiplicity of an update into one list. Their memory account bounded that until they could spill.

**Fix.** Both split each update into batches first, in loads and in catch-ups.

**Test.** `SpilledOrdinalsTest.equalRowsAreNumberedBatchByBatch`.
Its first version also passed with the fix reverted, because no update of its join had a multiplicity. Each now stands for 250,000 rows, and both cases fail without the fix.
