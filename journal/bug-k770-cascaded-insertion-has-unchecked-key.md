# K770: a row that its own statement's cascade deletes had unchecked keys

Found by `StrictConsumerTest`, in its first run.

- **Symptom.** `WITH e AS (INSERT INTO events ...) DELETE FROM orders ...` succeeded although another row had the event's key. PostgreSQL gives 23505. Once such rows were published, a consumer would have deleted the other row.
- **Cause.** The insertion and the cascade cancel in the change set, before its keys are probed.
- **Fix.** `KeyChecker.findStatementCollision` checks the change set with those rows added.
- **Cost.** A transaction with such a statement catches up with a full pass.
- **Test.** `StrictConsumerTest.appliesRandomTransactions`.
