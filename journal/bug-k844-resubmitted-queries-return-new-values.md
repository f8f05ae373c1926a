# K844: some resubmitted queries return new values

**Open.** No fix has been tried. These are remainders of K531.

**Found by** the independent tester of the fixes of request ids, a model.

**Symptom.** The queries below return neither their first result nor TM001, and COMMIT succeeds. The causes come from reading the code.

| Query | Suspected cause |
|---|---|
| `pg_indexes` before the request's CREATE UNIQUE INDEX | `ResubmittedQueries.maySeeLaterDefinitions` assumes that the output of DDL has no rows |
| `SELECT *` before a DROP COLUMN, by the request or later | `RetiredNames.checkDefinedAt` gets only the columns of the new plan |
| `now()` in or beside `set_config` | `UnrepeatableQueries` exempts queries that change settings |
| `EXECUTE p(now())` | Nothing examines the arguments of EXECUTE |

In split mode, a table that is joined with `tidemark.outcome()` also shows the request's own write. No test covers that.

**Suggested fix.** Extend each check, so that these queries get TM001.

**Expected failure.** `KnownRequestIssuesTest.queryBeforeTheWriteReturnsItsFirstResult`.
