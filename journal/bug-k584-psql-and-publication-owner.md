# K584: `\d` fails for a table with a foreign key, and a dump with a publication does not load

**Open.** No fix has been tried.

**Found by** the independent testers of backups and of whole applications, both models.

**Symptom.** psql's `\d` gets 0A000 for a table on either side of a foreign key. A dump stops at `ALTER PUBLICATION ... OWNER TO`.

**Suspected cause,** from reading the code. `relhastriggers` is true for such a table, so psql calls `pg_get_triggerdef`, which is missing. The grammar's rule for OWNER TO lacks PUBLICATION.

**Expected failure.** `psqlDescribesATableWithAForeignKey` and a row of `statementEndsAsInPostgres` in `KnownSqlIssuesTest`.
