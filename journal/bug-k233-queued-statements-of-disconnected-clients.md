# K233: the statements of disconnected clients stayed queued

**Found by** a review of the code, by a model, and reproduced on a heap of 1 GiB by the fixer of memory, a model.

**Symptom.** Queries that waited for a permit when their clients disconnected still ran, each to its end, and a new query waited behind them.

**Cause.** A disconnect cancelled only a query that was running at that moment.

**Fix.** It also cancels a query that waits or begins to wait, and the writes of a block if no input follows their pipeline. A write that can still
commit runs to its end, as in PostgreSQL.

**Test.** `BackPressureTest.removesQueuedStatementsOfDisconnectedClientsUnlessTheyCanCommit`.
