# K234: ON CONFLICT DO NOTHING with many constraints stopped the node

**Found by** a review of the code, by a model, and reproduced on a heap of 1 GiB by the fixer of memory, a model.

**Symptom.** 600,000 rows into a table with 13 unique columns ended in `OutOfMemoryError`. So did 15,000 rows with 30 keys of 2 KB.

**Cause.** The function that skips conflicts kept an encoded key for each row and constraint, outside the pool. Each join with the table
counted 120 bytes for a key of any length.

**Fix.** It keeps row numbers, at 5 to 11 bytes per key. Counting the encoded keys instead would have refused statements that completed before.
A join counts wide keys, and past 2 MiB of them looks its rows up by index instead of keeping the keys.

**Test.** `MemoryBoundsTest.skippingConflictsOfManyConstraintsStopsNoNode`.
