# An upgrade revives a removed initial password

Found by the independent tester of recovery, a model.

- **Symptom.** After `ALTER USER tidemark PASSWORD NULL` on 0.2.0, the upgraded cluster accepts the initial password.
- **Cause.** Release 0.2.0 stored the removal as a user without a verifier, which `UserDirectory.resolvePassword` reads as having the initial password.
- **Status.** Open; no fix was tried.
- **Test.** `KnownUpgradeIssuesTest.removedInitialPasswordStaysInvalid`, expected to fail. It takes the user of 0.2.0 from a backup, not from a data directory.
