# JOIN USING compared in the merged type

**Found by** the independent tester of queries, a model.

**Symptom.** USING matched other rows than ON for `char(n)` with `text` or `varchar`, and for `real` with exact numbers.

**Cause.** Both columns were converted to the output type before the comparison.

**Fix.** The original columns are compared. An inner join also outputs the column that needs no conversion, as PostgreSQL does.

**Test.** `source-rows.sql` in `ScriptedStatementTest`, which differs from PostgreSQL without the fix. `RandomStatementTest` now generates the shape too.
