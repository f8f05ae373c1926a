# K545: reads of the system catalogs were neither from the snapshot nor validated

**Found by** the independent tester of earlier testers' leads, a model. The manual named it as an exception.

**Symptom.** A block checked in `information_schema` that a table was absent, another session created it, and the block committed. A repeated query saw the table.

**Cause.** Each table of `pg_catalog` was computed from the latest catalog when the plan reached it, so even one query could mix two catalogs.

**Fix.** A statement reads all those tables from one catalog: that of the snapshot for a query, and the latest for a write or after the transaction's own DDL. When the catalog changes,
`CatalogReads` evaluates the parts of each such plan that read nothing else under both catalogs, and compares their digests.

**Rejected unbuilt.** Comparing the rows of the catalog tables would fail every migration beside any CREATE TABLE. Evaluating the whole statement again would need the user's tables at the commit timestamp.

**Cost.** A catalog query takes the transaction's snapshot. Each DDL statement of another session repeats the transaction's catalog queries, and after 1,000 of them fails its commit instead.
A join of a catalog table with a user's table is validated by all catalog rows that reach the join.

**Tests.** `LaterDefinitionTest.catalogQueryReadsTheSnapshotAndIsValidated` and `commitValidatesTheCatalogRowsOfAWrite`.
