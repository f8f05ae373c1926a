# force-rejoin could not undo the drop of a materialized view or a unique index

**Found by** the independent tester of the fixes to recovery, a model.

**Symptom.** If the lost entries dropped a join view or a unique index, workers refused the rollback in 4 of 4 runs, and the cluster stayed down in 2.

**Cause.** The refusal for a dropped table also covered hidden tables, although those could be rebuilt.

**Fix.** Workers keep dropped tables, hidden ones too, for the history retention; see [K65](bug-k65-workers-ahead-of-log.md#lost-entries-that-discarded-data).

**Tests.** `CheckpointRollbackTest.undoesADropWithinTheHistory` and `ForceRejoinTest.continuesAfterTheLostEntriesDiscardedRelationsAndHistory`.
