# Unrelated DDL failed the writes of a table with several children

**Found by** the independent testers of writes and schema changes and of the change feed, both models.

**How it showed.** A transaction with a DELETE, upsert or TRUNCATE CASCADE of such a table got 40001 after any CREATE TABLE, in 5 to 100% of the attempts.

**Cause.** Some catalogs held their tables in hash order. The links of a plan and the tables of a TRUNCATE followed that order, and plans are compared as lists.

**Fix.** `Catalog` keeps its tables, views, sequences and types in the order of their ids. Sorting only the child tables would have left the order of about 30 other loops, and with it their errors, to chance.

**Cost.** One pass over the ids for each new catalog.

**Test.** `ReferenceOrderTest`.

**A second cause.** A developer, a model, ran 36 statements before and after 8 unrelated changes. Every block with `to_regclass`, a cast to `regclass`, `to_regtype` or `format_type` got 40001 if such DDL
preceded its COMMIT. The name is a parameter, so the plan holds the list of all names. Two plans that differ are now compared again with the results of those look-ups in place of the lists.
That costs nothing unless the plans differ. `LaterDefinitionTest.laterDdlFailsOnlyTheLookUpsThatItChanges` shows it. [K1020](bug-k1020-look-up-by-column.md) remains.
