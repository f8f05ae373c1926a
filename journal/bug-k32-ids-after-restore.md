# Permanent ids commit again after a restore

Found by the independent tester of recovery, a model.

- **Symptom.** An id whose write is in a backup of 0.2.0 reads `not_committed` and commits again. An id that was fenced after the backup commits.
- **Cause.** A backup of 0.2.0 has no outcomes, and no backup has later fences. `Restoration.restoreOutcomeHorizon` marks these gaps only for timed ids.
- **Status.** Open; no fix was tried.
- **Test.** `KnownUpgradeIssuesTest.idWhoseWriteIsInABackupWithoutOutcomesIsNotReportedAsUncommitted` and `KnownRestoreIssuesTest.idThatWasFencedAfterTheBackupCannotCommit`, expected to fail.
