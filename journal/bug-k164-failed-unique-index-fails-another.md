# K164: failed unique index fails another (open)

**Found by** the independent tester of the core, a model.

**Symptom.** A CREATE UNIQUE INDEX that fails makes a concurrent one on the same table fail with 42P01.

**Cause.** `PendingTables.removeUnusedKeyTables` removes every pending key table of the table.

**Open.** No fix was attempted, and there is no test yet.
