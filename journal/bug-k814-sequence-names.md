# K814: the name of a serial's sequence differed from PostgreSQL's

**Found by** the independent tester of the fix of generated names, a model. Release 0.5.0 has it too.

**Symptom.** A long name lost its end, where PostgreSQL shortens the table's and the column's part. A table and a sequence could have the same name, so `pg_class` listed it twice.

**Cause.** The name is derived from the table and the column on each use, by a rule that knows only other sequences.

**Fix.** The DDL step that creates the sequence computes PostgreSQL's name, and stores it if the derived one differs. A new relation may not take a derived name. Changing the derivation would have renamed existing sequences.

**Cost.** A DDL step that changes a table lists the sequences twice more.

**Test.** `sequence-bounds-and-names.sql` in `ScriptedStatementTest`.
