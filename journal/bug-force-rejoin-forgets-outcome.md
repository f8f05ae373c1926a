# After force-rejoin a surviving write could commit twice

**Found by** the independent tester of the fixes to recovery, a model.

**Symptom.** With a history retention above 60 s and more than 60 s of lost entries, a write that survived read `not_committed`, and its resubmission applied it again. No release had this: it came with the rollback of K65.

**Cause.** Workers had discarded outcomes under lost retention records, which the surviving log still counted as retained.

**Fix.** A worker refuses the rollback if it may have discarded an outcome at or after the surviving log's expiry. It prefers a [retained checkpoint](bug-k65-workers-ahead-of-log.md#lost-entries-that-discarded-data), which has every outcome. From reading, without one a gap remains for an id whose time is ahead of its commit, as from a client with a fast clock. Advancing the log's expiry after an override would close it and allow the rollback; that was not tried.

**Test.** `CheckpointRollbackTest.refusesIfOutcomesThatTheSurvivingLogRetainsHaveExpired`.
