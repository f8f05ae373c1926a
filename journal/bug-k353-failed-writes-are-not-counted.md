# K353: the parameters of failed writes stopped a node

**Found by** the fixer of sessions, a model, while reading the code for K354.

**Symptom.** A transaction repeated an INSERT with a parameter of 1 MB and a duplicate key, each time in a savepoint. A node with a heap of 1 GiB stopped with `OutOfMemoryError`.

**Cause.** The transaction keeps a failed write to validate its error, but only a write that succeeded stayed on the session's account.

**Fix.** A failed write that is kept counts too. That transaction now gets 54000 at its 138th statement.

**Siblings.** 22 statements with a literal of 20 MB that failed to plan stopped the node too, as did 42 queries with a comment of that size.
The tester of this fix, a model, stopped a node with 68 multi-row INSERTs of 0.6 MB that failed to plan, because each kept its parse tree.
A transaction now keeps, and counts, up to 8 MiB of such failed statements. It keeps the first 32 KiB of its query texts, and for each further query a `QuerySummary`: its plan and the definitions that it depends on.

**Failed attempt.** Counting every long text gave 54000 after 139 MB of queries on a heap of 1 GiB, where 0.3.0 completed 170 MB. It also left out their parse trees.

**Cost.** Past those limits, COMMIT cannot plan a statement again. Any concurrent DDL then gives 40001 after a failed statement. After a query, DDL does that changes a view or a column of a table that it reads, or drops an index of that table.

**Tests.** `MemoryBoundsTest.failedWritesCountTowardTheLimitOfTheirSession`, `parseTreeOfAStatementThatFailsToPlanCounts` and `transactionDoesNotRetainAllTextsOfItsQueries`; `LongQueryValidationTest`.
