# A look-up on the target fails a restore

Found by the independent tester of recovery, a model.

- **Symptom.** After a client has asked the empty target for the outcome of an id in the backup, the restore fails halfway. Its temporary tables make the target refuse another.
- **Cause.** The look-up stores a fence, and `Restoration.commitRows` inserts the backup's outcome under the same key.
- **Status.** Open; no fix was tried.
- **Test.** `KnownRestoreIssuesTest.restoresAfterALookUpOnTheTarget`, expected to fail.
