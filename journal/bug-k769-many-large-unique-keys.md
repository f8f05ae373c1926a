# K769: an UPDATE with many oversized unique keys was refused late

**Found** while the fix of K504 was checked, by a model.

**Symptom.** With a unique index on `rpad(code, width)`, `UPDATE labels SET width = 30000000` on thousands of rows runs until its timeout, although the first row deserves 54000.

**Cause.** A thread dump shows the gateway in the projection of the write's guards, which evaluate the index's expressions to raise their errors. It maps a whole batch before
`EffectBuilder` measures the first key. The keys are discarded, so they do not fill the batch.

**Failed attempt.** `ChunkEncoder` stopped at the first row over a limit. That changed nothing, because workers evaluate a write only once it is staged, so it was undone.
Measuring the key in the guard would not suffice either: a dataflow keeps an error as a row and continues. The batch needs a bound on the bytes that it computes.

**Fix.** `ValueMeter` sums the large allocations that functions announce, and `MappingCursor` ends a batch after 16 MiB of them. That counts work, not time, so simulations stay deterministic.

**Cost.** One thread-local read for each batch, and one comparison for each row.

**Test.** `MappingCursorTest`, and `LargeValuesTest.updateFailsAtTheFirstUniqueKeyOverTheLimit`.
