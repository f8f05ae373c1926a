# K304: a restored write read as not committed

**Found by** the independent tester of transactions under faults, a model. It is a sibling of K63.

**Symptom.** A client looked a timed id up on the empty target, and the restore started over `outcome-retention-seconds` later. For a minute afterwards the look-up said `not_committed`, and a resubmission was told to use a new id.

**Cause.** The restore leaves a fence that workers may discard at any time, and omits the backup's outcome. Readers still trusted that fence.

**Fix.** `OutcomeReader` ignores such a fence from before a restore, so the id reads `unknown` and gets TM003. Both use `OutcomeHorizon.isDiscardable`, which also waits for the id's own time, so an ignored fence never lets its id commit.
The restore also deletes the fence of an id that had expired before the backup, as the tester suspected it should.
It deletes the marker of an id that the target had purged, which made every later purge fail with 40001; the independent tester of operations, a model, read that in the code.

**Test.** `RestoreTest.expiredLookUpOnTheTargetDoesNotDenyARestoredWrite`, `purgesARestoredOutcomeWhoseIdTheTargetHadPurged` and `lookUpOnTheTargetDoesNotDenyAnIdThatExpiredBeforeTheBackup`.
