# K1010: a stream got an update as an insertion

**Found by** the fixer of K577, a model, whose test of the statements' history lost rows before any was discarded. The independent tester of the clients, a model, found it at the same time, as K1121. No release had it.

**Symptom.** A statement outgrew its memory on one table, and updated a few rows of another that had a publication of only some operations. That stream got insertions instead of updates, and the worker reported `$statement_changes` as damaged.

**Cause.** Such a statement logs the old and the new row as two rows under one key. A stage with at most 96 KiB for a table and partition goes to the memtable, through code that keeps one row for each key.
The earlier tests padded the published table itself, so each partition took the other path.

**Fix.** For a table without rows, the memtable gets the whole sum of each key, as the sorted files have it. This costs nothing.

**Tests.** `PartialPublicationTest.smallUpdateInALargeStatementIsSentAsAnUpdate` and `HeldStatementChangesTest`.
