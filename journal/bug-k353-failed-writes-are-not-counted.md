# K353: the parameters of failed writes stopped a node

**Found by** the fixer of sessions, a model, while reading the code for K354.

**Symptom.** A transaction repeated an INSERT with a parameter of 1 MB and a duplicate key, each time in a savepoint. A node with a heap of 1 GiB stopped with `OutOfMemoryError`.

**Cause.** The transaction keeps a failed write to validate its error, but only a write that succeeded stayed on the session's account.

**Fix.** A failed write that is kept counts too. That transaction now gets 54000 at its 138th statement.

**Siblings.** 22 statements with a literal of 20 MB that failed to plan stopped the node too, as did 42 queries with a comment of that size.
The tester of this fix, a model, stopped a node with 68 multi-row INSERTs of 0.6 MB that failed to plan, because each kept its parse tree.
A transaction now keeps, and counts, up to 64 MiB of such failed statements. `RetainedQueries` does the same for the texts and parse trees of its queries. Of a further query it keeps only the plan.

**Failed attempts.** Counting every long text gave 54000 after 139 MB of queries on a heap of 1 GiB, where 0.3.0 completed 170 MB. It also left out their parse trees.
Replacing the texts after the first 32 KiB by the definitions of their relations missed names that the binder folds to constants, as in `to_regclass`, and gave 40001 for harmless DDL. The tester of that change, a model, showed both.

**Cost.** Past those limits, or without room in the pool, COMMIT cannot plan a statement again, so any concurrent DDL gives it 40001.

**Tests.** `MemoryBoundsTest.failedWritesCountTowardTheLimitOfTheirSession`, `parseTreeOfAStatementThatFailsToPlanCounts` and `transactionDoesNotRetainAllTextsOfItsQueries`; `LongQueryValidationTest`.
