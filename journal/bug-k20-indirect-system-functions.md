# Views and unselected branches ran system functions

Found by the independent tester of leads, a model.

- **Symptom.** A read-write user made an administrator's SELECT purge outcomes by replacing a view. A CASE or COALESCE branch that was not selected terminated a session or fenced a request id.
- **Cause.** The planner treated these functions as relations without side effects: a view could store one, and a subquery becomes a join input, which is always read.
- **Fix.** The binder accepts only the calls that `DirectCallCollector` reaches through the statement's own FROM clauses. Others get 0A000, as does a read of a stored view with a call. A purge in a read-only transaction gets 25006.
- **Cost.** Subqueries inside expressions are refused even where they were always selected. A WHERE clause or a join still does not guard a direct call. Neither does a CASE over a column of a derived table or WITH query that holds the call; PostgreSQL 18 runs a volatile function there too.
- **Test.** `SystemFunctionTest`.
