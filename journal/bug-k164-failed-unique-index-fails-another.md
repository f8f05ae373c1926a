# K164: failed unique index fails another

**Found by** the independent tester of the core, a model.

**Symptom.** A CREATE UNIQUE INDEX that failed made a concurrent one on the same table fail with 40001, in 4 of 5 runs. Overlapping submissions of a
CREATE TABLE AS got 42P01 once. Concurrent equal indexes without names got 40001, and so did overlapping submissions of an INSERT and a CREATE UNIQUE INDEX.

**Cause.** These statements add an empty, pending table in one step and fill it in a second. Undoing the first step removed every pending key table of
the table. Statements with the same name and columns also share a pending table, so one could take or remove that of another.

**Fix.** The undo removes only the table of its own first step. A statement whose pending table is gone starts over, also if a worker notices that first.
A pipeline whose stage cannot start over reads its recorded outcomes before it reports 40001.

**Cost.** An empty key table that a crashed gateway leaves stays until the same statement reuses it or its table is dropped.

**Test.** `PendingTableTest`.
