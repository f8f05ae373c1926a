# IS NULL of a record ignored its fields

**Found by** the independent tester of queries, a model.

**Symptom.** `IS NULL` and `IS NOT NULL` tested a record from a subquery as one value.

**Cause.** The test was expanded only for a row constructor or a whole row.

**Fix.** Any other operand of type `record` has its fields tested at run time.

**Test.** `select-lists.sql` in `ScriptedStatementTest`, which differs from PostgreSQL without the fix. `RandomStatementTest` now generates the shape too.
