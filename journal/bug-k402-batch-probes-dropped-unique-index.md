# K402: a batch inside BEGIN got 42P01 after DROP INDEX

**Found by** the independent tester of clients, a model. 0.3.0 has it too.

**Symptom.** Another gateway dropped a unique index, and a block then sent two INSERTs in one pipeline. They got the error "relation with id N does not exist", which no client retries, in up to 24 of 40 rounds.

**Cause.** The gateway probed the index's hidden table, which the worker had already dropped. Only the evaluation of a single statement turned that error into 40001.

**Fix.** `Workspace.convertReadFailure` does so for the prefetch of a batch, for the statements before a pipelined COMMIT, and for the repeated evaluation of earlier statements.

**Cost.** None.

**Test.** `ConcurrentDefinitionTest.batchGetsARetryableErrorIfAUniqueIndexIsDropped`.
