# K541: ALTER SEQUENCE checked new bounds against the first value

**Found by** the independent tester of public SQL behavior, a model.

**Symptom.** A valid MINVALUE was refused. A MAXVALUE or a narrower identity type that the sequence had passed was accepted, and every later INSERT failed.

**Cause.** A DDL step is a function of the catalog, which has only the counter's first value. Only the log leader knows how many values were taken.

**Fix.** After a step that narrows a range and keeps its counter, `SequenceBounds` checks the current value. The gateway learns it by asking the leader for 0 values, which needs no new message.
A leader of 0.5.0 that has not used the counter in its term answers 0, and the check is then the earlier one.

**Cost.** One call to the leader for each narrowed sequence. It may reserve 32 values, which a change of leader skips.

**Test.** `sequence-bounds-and-names.sql` in `ScriptedStatementTest`.
