# Permanent ids commit again after a restore

Found by the independent tester of recovery, a model.

- **Symptom.** An id whose write is in a backup of 0.2.0 reads `not_committed` and commits again. An id that was fenced after the backup commits.
- **Cause.** A backup of 0.2.0 has no outcomes, and no backup has later fences. `Restoration.restoreOutcomeHorizon` marks these gaps only for timed ids.
- **Fix for backups without outcomes.** A look-up of a permanent id without an outcome says `unknown`, as [after a purge](bug-k30-purged-id-commits-twice.md). The sequencer refuses a write under such an id
  with TM003 for `outcome-retention-seconds` after the restore (`outcomeGapTimestamp`). That is how long 0.2.0 promised to recognize a retry.
- **Cost.** New permanent ids are refused for that time too, 10 minutes by default. Timed ids and writes without an id are not.
- **Open: a fence after the backup.** Take one history in which the source fences `a` after the backup and a client later invents `b`, and another with the two exchanged. The backup and the requests
  to the target are identical, so the target answers alike. To refuse the fenced id it must refuse every permanent id that the backup lacks, and for good, since a permanent id has no deadline. A restored cluster could then never
  serve an application with permanent ids. A refusal for a limited time would add that time to every outage and still not keep the promise. Timed ids have no such gap.
- **Test.** `EarlierBackupTest`. `KnownRestoreIssuesTest.idThatWasFencedAfterTheBackupCannotCommit` is expected to fail.
