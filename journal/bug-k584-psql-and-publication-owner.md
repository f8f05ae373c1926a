# K584: `\d` failed for a table with a foreign key, and a dump with a publication did not load

**Found by** the independent testers of backups and of whole applications, both models.

**Cause.** `relhastriggers` is true for such a table, so psql lists its triggers. That query calls `pg_get_triggerdef`, and `pg_partition_ancestors` in FROM. The grammar's rule for OWNER TO lacked PUBLICATION.

**Fix.** The first function exists, and `DriverQueries` replaces the second call. Defining the function alone, as first suspected, only changed the error.

A dump of a database with every supported kind of object then stopped at five more forms, which now load: the owner of the schema `public`, the `UNLOGGED` sequence of an unlogged table,
a `toast.` parameter, the storage parameters of a key or a materialized view, and `t.*`, which is how PostgreSQL prints a whole row.
Column collations, a constraint's INCLUDE, comments on schemas and default privileges keep their 0A000. So do `\dD+` and `\l+`.

**Cost.** None.

**Test.** `CatalogQueriesTest.psqlPrintsTheSame`, `MigrationToolsTest.dumpOfPostgresRestoresRowsKeysAndSequences` and `valid-definitions.sql`.
