# K353: the parameters of failed writes stopped a node

**Found by** the fixer of sessions, a model, while reading the code for K354.

**Symptom.** A transaction repeated an INSERT with a parameter of 1 MB and a duplicate key, each time in a savepoint. A node with a heap of 1 GiB stopped with `OutOfMemoryError`.

**Cause.** The transaction keeps a failed write to validate its error, but only a write that succeeded stayed on the session's account.

**Fix.** A failed write that is kept counts too. That transaction now gets 54000 at its 138th statement.

**Siblings.** 22 statements with a literal of 20 MB that failed to plan stopped the node too, as did 42 queries with a comment of that size. A text above 8 KiB that the transaction keeps now counts.
The tester of this fix, a model, stopped a node with 68 multi-row INSERTs of 0.6 MB that failed to plan, because each kept its parse tree. That counts too.

**Cost.** On a heap of 1 GiB, a transaction gets 54000 after about 139 MB of distinct long query texts. The tester ran 170 MB on 0.3.0.

**Tests.** `MemoryBoundsTest.failedWritesCountTowardTheLimitOfTheirSession`, `parseTreeOfAStatementThatFailsToPlanCounts` and `textsOfValidatedQueriesCountUntilTheirTransactionEnds`.
