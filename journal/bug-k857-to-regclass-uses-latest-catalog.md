# K857: `to_regclass` and `pg_class` used different catalogs

**Found by** the independent tester of the fixes of snapshots and locks, a model. The fix of K545 caused it, and no release has it.

**Symptom.** After another session's CREATE TABLE, one query of a block found the table with `to_regclass` and not in `pg_class`. After a query of `pg_tables`, `to_regclass` of an unchanged table got 40001 in a read-only block.

**Cause.** A plan holds the results of its look-ups, and was made with the latest catalog unless it read only catalog tables. To hide the difference, every look-up failed after an outdated read of the catalog.

**Fix.** `SnapshotQueries.tryOpenLookUp` also plans the query with the snapshot's catalog. If the plans are equal, nothing changes. Otherwise it runs the snapshot's plan, and the transaction can no longer commit a write.
It gets 40001 at once if a table that it reads has lost an index or changed its columns. A sequence function keeps the latest plan, because an earlier one could use a replaced counter.

**Rejected unbuilt.** A second catalog inside `Catalog`, for look-ups alone, would be exact, but that record is a stored format.

**Cost.** One more plan for such a query, only after DDL since the snapshot.

**Test.** `LaterDefinitionTest.relationLookUpReadsTheSnapshotAndIsValidated`.

**Unconfirmed leads of that tester.** `pg_constraint.oid` is a position among all constraints, so a writing block that selected it got 40001 after an unrelated DROP TABLE.
`= ANY (ARRAY(SELECT ...))` now gets 0A000 with `nextval` or an advisory function on its left, and accepts arrays that PostgreSQL refuses.
