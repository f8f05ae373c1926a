# Permanent ids commit again after a restore

Found by the independent tester of recovery, a model.

- **Symptom.** An id whose write is in a backup of 0.2.0 reads `not_committed` and commits again. An id that was fenced after the backup commits.
- **Cause.** A backup of 0.2.0 has no outcomes, and no backup has later fences. `Restoration.restoreOutcomeHorizon` marks these gaps only for timed ids.
- **Fix of 0.4.0 for backups without outcomes.** A look-up of a permanent id without an outcome says `unknown`, as [after a purge](bug-k30-purged-id-commits-twice.md). The sequencer refuses a write under such an id
  with TM003 for `outcome-retention-seconds` after the restore (`outcomeGapTimestamp`). That is how long 0.2.0 promised to recognize a retry.
- **Cost.** New permanent ids are refused for that time too, 10 minutes by default. Timed ids and writes without an id are not.
- **A fence after the backup.** Take one history in which the source fences `a` after the backup and a client later invents `b`, and another with the two exchanged. The backup and the requests
  to the target are identical, so the target answers alike. To refuse the fenced id it must refuse every permanent id that the backup lacks, and for good, since a permanent id has no deadline. A restored cluster could then never
  serve an application with permanent ids. A refusal for a limited time would add that time to every outage and still not keep the promise.

## Fix

Only the operator knows when the old clients have stopped retrying. From 0.5.0 on, a permanent id without an outcome gets TM003 after any restore, and after a purge that left no
markers, until an administrator calls `tidemark.accept_permanent_ids()`. The log stores the time of the gap that was accepted, so the next restore refuses again. The timer is gone.
The gateway checks too, so that a write which fails on its own restored rows does not report a data error.

| Option | Why not |
|---|---|
| Require a look-up before each new id | The look-up fences the new id too |
| Ids with an epoch | That duplicates timed ids |
| A timer | A permanent id has no deadline |

## A fast client clock

"Timed ids have no such gap" was wrong. An id may lead the cluster by 60 s, and the restore refused only the times before its own start, so an id that the source had fenced could commit.
The bound now adds that lead. It applies to request ids only: for sessions it would make every look-up in the first minute `unknown`. It is derived from the stored time of the restore,
so no format changes. `backup restore` publishes the tables only after the bound, which overlaps with loading, so that no client sees a new id refused. The refusal does not depend on the wait,
and `--no-wait` skips it; the other restore tests use that, since each would otherwise take a minute longer.

**Tests.** `OutcomeGapTest`, `RestoredRequestIdTest` and `EarlierBackupTest`. The planted bugs are `outcome-accepted-for-good` and `outcome-restore-ignores-lead`.
