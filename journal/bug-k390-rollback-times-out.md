# K390: the timeout of a failed savepoint failed its rollback

**Found by** the script of K2, on an overloaded machine.

**Symptom.** After `SET LOCAL statement_timeout` of a few milliseconds and a timeout inside a savepoint, ROLLBACK TO and then COMMIT got 57014, and the block stayed open.

**Cause.** The savepoint's settings last until ROLLBACK TO has run. PostgreSQL undoes them at the error.

**Fix.** No timeout applies in a failed block, which accepts only these commands (`TransactionMachine.getStatementTimeoutMillis`).

**Test.** `TransactionRulesTest.timeoutOfAFailedSavepointDoesNotFailTheRollback`.
