# K401: transactions whose queries had distinct plans stopped a node

**Found by** the independent tester of clients, a model.

**Symptom.** Seven open transactions ran 10,000 small joins each, which differed in a literal of ORDER BY. A node with a heap of 1 GiB stopped with `OutOfMemoryError`, while its pool reported 110 MB.

**Cause.** A transaction keeps the plan of each query for validation, also after the plan cache has evicted it. A plan counted only with its encoded length up to 8 KiB, and not at all if the commit request carried its query. The parse trees did not count either.

**Fix.** A streamed query counts the heap of its plan, after the transaction's first 64 KiB of plans. Carried queries share 1 MiB of plans, and further ones stream. Past 64 MiB, or without room in the pool, a query keeps only its reads. The parse trees [count too](bug-k353-failed-writes-are-not-counted.md).

**Cost.** A query that keeps only its reads gets 40001 at COMMIT for any change to those rows, or for any DDL. The plans take from the share of open transactions.

**Test.** `MemoryBoundsTest.distinctPlansOfQueriesCountUntilTheirTransactionEnds`.
