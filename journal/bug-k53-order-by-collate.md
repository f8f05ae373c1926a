# ORDER BY with COLLATE sorted by the output column

**Found by** the independent tester of queries, a model.

**Symptom.** `SELECT lower(name) AS name ... ORDER BY name COLLATE "C"` sorted by `lower(name)`.

**Cause.** The parser dropped the clause, so the key looked like a bare name.

**Fix.** The syntax tree keeps it. COLLATE on a type without collations fails with 42804, because `ORDER BY 1 COLLATE "C"` would otherwise sort by a constant.

**Test.** `select-lists.sql` in `ScriptedStatementTest`, which differs from PostgreSQL without the fix.
