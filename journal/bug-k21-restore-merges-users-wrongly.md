# A restore merges users wrongly

Found by the independent testers of operations and clients, both models.

- **Symptom.** After statements on the target's users, a restore revives the initial password, loses the role and settings of `tidemark`, or leaves no administrator.
- **Cause.** `RestoredUsers.mergeUsers` takes each user whole from one side. An entry without a verifier means the initial password, and nothing checks that an administrator remains.
- **Status.** Open; no fix was tried.
- **Test.** `KnownRestoreIssuesTest.initialPasswordOfADroppedUserStaysInvalid`, `initialUserHasTheRoleOfTheBackup` and `restoreLeavesAnAdministrator`, expected to fail.
