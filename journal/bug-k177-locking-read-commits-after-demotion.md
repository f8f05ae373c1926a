# A block with only FOR UPDATE committed after its user's demotion

A lead of the independent tester of clients, a model.

- **Symptom.** COMMIT succeeded although the user had become read-only, so its locks could abort other transactions.
- **Cause.** A commit checks each statement's role under the latest catalog, but treated a locking read as a plain query.
- **Fix.** That check now requires a read-write user for a statement that takes locks.
- **Test.** `RevokedAccessTest.refusesToCommitALockingRead`.
