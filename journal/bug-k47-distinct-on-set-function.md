# DISTINCT ON dropped the rows of a set-returning function

**Found by** the independent tester of queries, a model.

**Symptom.** `SELECT DISTINCT ON (k) k, unnest(a) ... ORDER BY` returned one element for each key.

**Cause.** Set-returning functions were always evaluated before DISTINCT ON. With ORDER BY, PostgreSQL evaluates them afterwards unless a key reads one.

**Fix.** `SelectBinder` follows that rule. Equal calls now share their columns, so a key that repeats a call is that call.

**Test.** `select-lists.sql` in `ScriptedStatementTest`, which differs from PostgreSQL without the fix. `RandomStatementTest` now generates the shape too.
