# K583: valid DDL and statements were refused

**Found by** the independent testers of public SQL behavior, of the planner and of constraints, all models.

| Statement | Cause | Fix |
|---|---|---|
| An upsert on an expression of a widened column | The comparison ignored the types of columns and constants, but not those that `coalesce` and its relatives derive from them | It ignores those too. Binding the index again would not have helped tables that were widened earlier |
| `AT TIME ZONE` in a generated column or an index's WHERE | Only index keys lost the argument for the session's zone | All do. A generated column also takes a zone from a column, because no query has to match its expression |
| A unique index on a parent's primary key, with a deferred check pending | The key counted as replaced | It is retained, because its checks still read the primary key |
| A rewrite or a drop with a deferred check that would fail | DDL runs the pending checks for the last time, and reported 23503 | 55006, as PostgreSQL reports for the child table |
| A change of type with `DEFAULT NULL` | The default was a typed constant | It is stored only over a domain |
| CREATE TABLE AS of an outer join or ROLLUP over a domain that refuses NULL | The new column inherited the domain | It gets the base type. PostgreSQL keeps the domain and stores rows that violate it, which a later rewrite would refuse here |
| An untyped fraction of a percentile | Overload resolution preferred the array | It is a `float8` |
| INSERT ... SELECT that sorts or groups by its `nextval` | A copy of the call stayed in the keys | An output that is a key takes its values before the rows are grouped or sorted. Any other copy, as beside windows or grouping sets, gets 0A000 |
| A change of type under a check or index with `greatest`, a subscript, `extract`, `position`, `OVERLAPS`, `LIKE ANY` or a typed constant | The conversion binds the printed expression, which was not valid SQL. `\d` showed it too | The printer writes their syntax, and casts numbers on a second attempt |

**Remains.** PostgreSQL lets a transaction rewrite a parent while a child's check would fail. Carrying that check over needs the sequencer to replace its tables and catalog between statements, which was not built.

**Cost.** None for existing statements. No format changes: all plans use operators of 0.5.0.

**Test.** `valid-definitions.sql` in `ScriptedStatementTest`. `TransactionalDdlTest.droppingADeferredForeignKeyRunsItsPendingChecksForTheLastTime` now expects 55006.
