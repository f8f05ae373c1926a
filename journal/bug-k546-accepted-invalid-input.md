# K546: small differences from PostgreSQL

**Open.** No fix has been tried.

**Found by** the independent tester who followed up earlier suspicions, a model, and the independent tester of public SQL behavior, a model.

**Symptom.** `jsonb_to_recordset` accepts an invalid value in a column that the query does not use. `date_trunc` of infinity accepts an unknown zone, `'March-3, 2020'` is a date, and `least` and `greatest` accept `json`. A negative `int` is compared with an `oid` as a signed number, and a `"char"` column of `json_to_recordset` keeps a whole multibyte character. RENAME CONSTRAINT undoes an earlier SET CONSTRAINTS.

**Suspected cause,** from reading the code. Each has its own. The columns of a record set are separate casts, which the planner prunes, and SET CONSTRAINTS remembers a name.

**Expected failure.** Five rows of `KnownSqlIssuesTest.statementEndsAsInPostgres`. The `oid` and `"char"` forms have none.
