# K1161: the filter of the shared outbox history stopped the workers

**Found by** the independent tester of the fix of [K577](bug-k577-slots-invalidated-without-cause.md), a model. It was a regression of that fix, and no release had it.

**Symptom.** One slot lagged beyond the history retention while another confirmed. The workers exited with an `ArrayIndexOutOfBoundsException`, also after a restart.

**Cause.** The filter replaced the value of a run's cursor, which is also the block from which it decodes the next entry. The test's rows of 1 KB each had a block of their own.

**Fix.** The scan goes through a `MergeCursor`, as merges do. This costs nothing.

**Test.** `HeldStatementChangesTest` now mixes small and large rows.
