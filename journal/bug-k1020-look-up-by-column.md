# K1020: a look-up by a column conflicts with unrelated DDL

**Open.** Found by the developer who fixed the second cause of [K578](bug-k578-order-of-child-tables.md), a model.

**Symptom.** A block that writes gets 40001 after any new, dropped or renamed relation if it ran `to_regclass(column)` over a table, or `to_regclass($1)` in several large queries with one plan.
It also does after a change of another table's constraints if it selected `pg_constraint.oid`.

**Cause.** Such a plan holds all names, and the transaction does not record which ones its rows looked up. The OID of a constraint is its position among all constraints.

**Not built.** Workers and the sequencer evaluate the look-up too, so they would have to report its keys.

**Expected failure.** `LaterDefinitionTest.lookUpOfAColumnSurvivesUnrelatedDdl`.
