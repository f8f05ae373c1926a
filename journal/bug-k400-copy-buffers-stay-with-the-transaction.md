# K400: many COPY statements in one transaction stopped a node

**Found by** the independent tester of clients, a model. 0.3.0 has it too.

**Symptom.** asyncpg loaded batches of 500 rows of 1 KB, each with a COPY of its own, in one transaction. A node with a heap of 1 GiB stopped with `OutOfMemoryError` at batch 1,062.

**Cause.** The transaction keeps each statement with its `CopyInput`, which kept the client's last message and the parser's buffers. The session counted 512 bytes for it.

**Fix.** `CopyInput` frees both at the end of its data, or when it is closed.

**Cost.** None.

**Test.** `MemoryBoundsTest.transactionDoesNotRetainTheBuffersOfItsCopies`.
