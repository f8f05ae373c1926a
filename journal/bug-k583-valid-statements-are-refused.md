# K583: valid DDL and statements are refused

**Open.** No fix has been tried.

**Found by** the independent testers of public SQL behavior, of the planner and of constraints, all models.

**Symptom.**

| Statement | Error | Suspected cause |
|---|---|---|
| An upsert on an expression of a widened column | 42P10 | The index's expression keeps the old type |
| `AT TIME ZONE 'UTC'` in a generated column or an index's WHERE | 42P17 | Only index keys lose the argument for the session's zone |
| A rewrite or a unique index of a parent, with a deferred check pending | 23503 | DDL runs the pending checks first |
| A change of type of a column with `DEFAULT NULL` | 42804 | The default is stored as a typed constant |
| CREATE TABLE AS of an outer join or ROLLUP over a NOT NULL domain | 23502 | The new column inherits the domain, and the copy checks it |
| An untyped parameter as a percentile's fraction | 22P02 | Overload resolution prefers the array |
| INSERT ... SELECT that sorts or groups by its `nextval` | 40003, XX000 | A copy of the call stays in the sort keys |

**Expected failure.** One row or method of `KnownSqlIssuesTest` for each.
