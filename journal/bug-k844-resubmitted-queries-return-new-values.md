# K844: some resubmitted queries returned new values

**Found by** the independent tester of the fixes of request ids, a model. These were remainders of K531.

**Symptom.** The queries below returned neither their first result nor TM001, and COMMIT succeeded.

| Query | Cause | Fix |
|---|---|---|
| `pg_indexes` before the request's CREATE UNIQUE INDEX | DDL was recognized by an output without rows | The hash of the result, which [K843](bug-k843-query-in-its-own-transaction.md) records |
| `SELECT *` before a DROP COLUMN | Only the columns of the new plan were checked | The same hash, which includes the column names |
| `now()` in or beside `set_config` | All queries that change settings were exempt | Only one that assigns the request id is. The settings still apply to the rest of the pipeline |
| `EXECUTE p(now())` | Nothing examined the arguments | The portal notes that they vary |
| A table that is joined with `tidemark.outcome()` | Every query with a system function ran anew | Only one that reads no table does |

Extending each check by one more case was the other option. The hash also covers what nobody has listed, such as a LIMIT without ORDER BY under another plan.

**Limit.** The rows have a hash only if all were read before the commit, which holds for up to 2,048. For a longer open cursor, and for an outcome from below cluster version 0.6, the earlier checks are all there is.

**Tests.** In `ResubmittedQueryTest`: `migrationDoesNotSeeItsOwnCommit`, `queryThatCannotBeRepeatedSaysThatRequestHasCommitted`, `argumentOfExecuteCanMakeAQueryUnrepeatable` and `catalogQueryIsRefusedOnlyIfItsResultHasChanged`.
