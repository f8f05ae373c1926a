# A table with several UNIQUE constraints cannot be restored

Found by the independent tester of operations, a model.

- **Symptom.** The restore of a valid backup fails on a healthy cluster once it has loaded rows for 10 s.
- **Cause.** Blocks with several unique keys for each row are staged. The restore's coordinator sends no heartbeats, so the controller drops its stages as abandoned until a block runs out of attempts.
- **Status.** Open; no fix was tried.
- **Test.** `KnownRestoreIssuesTest.restoresATableWithManyUniqueConstraints`, expected to fail unless the machine loads the rows in time.
