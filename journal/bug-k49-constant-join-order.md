# A join of constant inputs lost its order

**Found by** the independent tester of queries, a model.

**Symptom.** ON CONFLICT DO NOTHING kept the later duplicate, and identities and LIMIT followed another order, if `unnest` was joined with VALUES.

**Cause.** A relation without tables was assumed to arrive in order. The optimizer swaps the inputs of a join, and a join that spills sorts by key.

**Fix.** `RowOrders.needsSort` is true for an ordered join, which also covers plain views and RETURNING. Keeping the written join order would not cover the spill. A LIMIT over such a join now reads all of it instead of ending early.

**Test.** `source-rows.sql` in `ScriptedStatementTest`, which differs from PostgreSQL without the fix.
