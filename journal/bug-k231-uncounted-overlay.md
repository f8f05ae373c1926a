# K231: the indexes and copies of a transaction's overlay were not counted

**Found by** a review of the code, by a model, and reproduced on a heap of 1 GiB by the fixer of memory, a model.

**Symptom.** After an INSERT of 450,000 rows, 72 reads by four indexes took 224 MB that no pool counted. After one of 480,000 rows, 31 cursors, each
followed by a write, stopped the node with `OutOfMemoryError`.

**Cause.** Neither the indexes of K110 nor the copy of the overlay that an open cursor keeps belonged to a memory context.

**Fix.** Both count. While memory is scarce, indexes above 16 MiB are dropped or not built.

**Cost.** Such a transaction scans its changes for each read, as in 0.3.0.

**Tests.** `IndexedChangesTest.indexCountsInThePoolAndExistsOnlyIfItFits`; `MemoryBoundsTest.changesThatOnlyCursorsKeepAreCounted`.
