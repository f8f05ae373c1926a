# K407: a statement that runs twice in a transaction gets 0A000 beside DDL

**Found by** the tester of the fix of K405, a model.

**Symptom.** A pipeline that parses `SELECT *` and executes it two or three times got 0A000 in 8% of its runs beside ADD COLUMN and DROP COLUMN. PostgreSQL gives that error only in a later transaction, because its DDL waits for the first one.

**Cause.** DDL waits for no transaction, and each statement is planned with the latest catalog. The client expects the columns of the first execution.

**Attempt.** The fix of K405 pins the columns when the first result is sent. It was not extended to later executions, because one round could then answer two of them with different columns under one description.
Removing the error needs the transaction to plan with the catalog of its snapshot. COMMIT requires the latest one, and workers discard dropped indexes, so that was not tried.

**Fix.** A transaction keeps [the columns of its snapshot](transactional-ddl.md#one-catalog-for-a-block) until it writes. After a write the commit needs the latest columns, so the second execution gets 40001, by the rules of [K530](bug-k530-old-rows-under-later-definitions.md).

**Test.** `ConcurrentDefinitionTest.statementThatRunsTwiceInAPipelineDoesNotFail` and `statementThatRunsTwiceAfterAWriteGetsARetryableError`.
