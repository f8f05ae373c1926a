# K192: a primary key could be dropped under a view that grouped by it

**Found by** the independent tester of views, a model.

**Symptom.** After DROP CONSTRAINT of an added primary key, `SELECT a, b, count(*) ... GROUP BY a` returned two rows for one group. PostgreSQL refuses the drop.

**Cause.** `Grouping` accepted the ungrouped column because of the key, and recorded no dependency.

**Fix.** The view's `SchemaReferences` name the table. The drop fails with 2BP01, or with CASCADE drops the view.

**Test.** `select-lists.sql` in `ScriptedStatementTest`.
