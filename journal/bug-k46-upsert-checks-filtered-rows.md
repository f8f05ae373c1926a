# An upsert checked rows that its source removes

**Found by** the independent tester of queries, a model.

**Symptom.** `INSERT ... SELECT ... ON CONFLICT` reported NOT NULL and CHECK violations for rows that a join or a WHERE clause removes.

**Cause.** The checks were a filter over the source. The optimizer pushed it below joins, aggregates and set-returning functions, and AND evaluates it after a NULL conjunct.

**Fix.** With more than one proposed row, the checks are part of the last column's value. It is computed above the source's filters, and below the numbering that keeps the join with the table from being reordered. Two ideas were rejected by reading: a filter above that numbering is merged with the source's filter if the number is unused, and ending an AND at NULL would change the errors that views have stored.

**Test.** `source-rows.sql` in `ScriptedStatementTest`, which differs from PostgreSQL without the fix. `RandomStatementTest` now generates the shape too.
