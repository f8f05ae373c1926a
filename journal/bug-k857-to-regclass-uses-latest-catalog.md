# `to_regclass` and `pg_class` use different catalogs (open)

**Found by** the independent tester of the fixes of snapshots and locks, a model. The fix of K545 caused it, and no release has it.

**Symptom.** After another session's CREATE TABLE, one query of a block finds the table with `to_regclass` and not in `pg_class`. After a query of `pg_tables`, `to_regclass` of an unchanged table gets 40001 in a read-only block.

**Cause.** `SnapshotQueries` plans with the latest catalog if the plan reads a user table or no catalog table, and a look-up of a relation calls `checkMayCommit`, which fails after any outdated read of the catalog. Planning look-ups with the snapshot's catalog should fix both.

**Test.** `KnownTransactionIssuesTest`, as an expected failure.

**Unconfirmed leads of that tester.** `enum_range` got 40001 in a read-only block that had read `pg_enum` before another session's ADD VALUE. `pg_constraint.oid` is a position among all constraints, so a writing block that selected it got 40001 after an unrelated DROP TABLE.
`= ANY (ARRAY(SELECT ...))` now gets 0A000 with `nextval` or an advisory function on its left, and accepts arrays that PostgreSQL refuses.
