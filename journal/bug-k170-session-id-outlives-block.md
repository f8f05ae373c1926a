# A session's request id outlived a block that wrote nothing

Found by the independent tester of clients, a model.

- **Symptom.** A resubmitted block set a session's id, read that its work was done, and committed. The connection's next write, sent without an id, was answered from the old outcome and not applied.
- **Cause.** `RequestId.commitBlock` kept every session's id that had seen no write, also one that the block had assigned.
- **Fix.** An id that a block assigns ends with that block. The exception is a block without a query after the assignment: that is how a driver without autocommit sends SET, and release 0.3.0 put the next write under that id.
- **Failed attempt.** The first fix counted every statement but SET. The independent tester of the fixes, a model, showed that psql's automatic SAVEPOINT then dropped the id, so a retry was applied twice.
- **Test.** `RequestIdScopeTest.namesOnlyTransactionsOfItsRequest`.
