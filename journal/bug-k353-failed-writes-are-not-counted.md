# K353: the parameters of failed writes stopped a node

**Found by** the fixer of sessions, a model, while reading the code for K354.

**Symptom.** A transaction repeated an INSERT with a parameter of 1 MB and a duplicate key, each time in a savepoint. A node with a heap of 1 GiB stopped with `OutOfMemoryError`.

**Cause.** The transaction keeps a failed write to validate its error, but only a write that succeeded stayed on the session's account.

**Fix.** A failed write that is kept counts too. That transaction now gets 54000 at its 138th statement.

**Siblings.** 22 statements with a literal of 20 MB that failed to plan stopped the node too, as did 42 queries with a comment of that size. A text above 8 KiB that the transaction keeps now counts.

**Tests.** `MemoryBoundsTest.failedWritesCountTowardTheLimitOfTheirSession` and `textsOfValidatedQueriesCountUntilTheirTransactionEnds`.
