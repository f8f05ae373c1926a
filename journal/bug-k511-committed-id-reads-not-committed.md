# A committed id read not_committed after force-rejoin, or on the target of a restore

**Found by** the independent tester of suspected bugs and by a reader of the manual's caveats, both models.

## force-rejoin

**Symptom.** A client's clock was 55 s fast, and the surviving log was 45 s old. A resubmission of a surviving write applied it again.

**Cause.** Workers may roll back although the lost entries have expired up to 60 s more of outcomes. The surviving log still accepted those ids.

**Fix.** The first entry after an override advances the expiry by 60 s, but not past the present. Workers roll back only after that entry, so no request comes in between.
It is an existing record, so it needs no cluster version. Refusing such a rollback instead would have lost the partition.

**Cost.** Once, timed ids are remembered for 9 minutes instead of 10.

## The target of a restore

**Symptom.** Before the restore began, a look-up of an id that the backup held said `not_committed`, so its client would write again under a new id.

**Fix.** While the cluster has never had a table, a fence is of the kind that says `unknown`, and a write under it gets TM003 instead of 55000. A look-up of a session says `unknown` too,
also during the restore. An error such as 57P03 would make the client of a first `CREATE TABLE` retry forever. Writing no fence was the first attempt, but leaves such a statement in flight.

**Cost.** A new cluster cannot say that its first `CREATE TABLE` has not committed. Three tests in `RestoreTest` expected the old answer, and now expect `unknown`.

**Tests.** `ForceRejoinTest`, `CheckpointRollbackTest`, `RestoreTest.restoresAfterLookUpsOnTheTarget` and `BackupTest`. The planted bug is `outcome-override-keeps-expiry`.
