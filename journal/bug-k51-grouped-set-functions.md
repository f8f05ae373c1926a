# Grouped set-returning functions gave a cross product

**Found by** the independent tester of queries, a model.

**Symptom.** Two `unnest` calls that GROUP BY names gave all combinations instead of pairs.

**Cause.** Grouping attached each function by itself.

**Fix.** It attaches the functions of its keys together. The first attempt still multiplied the groups by a repeated `generate_series(1, 2)`, because its literals had become different parameters. Statements with GROUP BY and several set-returning calls therefore keep their literals, and share no plan with others. A tester then found that sharing equal calls gave 42803 for a call that is only a part of a key; such a copy is now evaluated for the groups.

**Test.** `select-lists.sql` in `ScriptedStatementTest`, which differs from PostgreSQL without the fix. `RandomStatementTest` now generates the shape too.
