# force-rejoin cannot undo the drop of a materialized view or a unique index

**Found by** the independent tester of the fixes to recovery, a model.

**Symptom.** If the lost entries dropped a join view or a unique index, workers refused the rollback in 4 of 4 runs, and the cluster stayed down in 2.

**Cause.** The refusal for a dropped table also covers hidden tables, although those could be rebuilt.

**Open.** No fix has been attempted. It is listed with K65.

**Test.** `CheckpointRollbackTest.refusesIfATableWasDropped` asserts the refusal, and K65's expected failure is beside it.
