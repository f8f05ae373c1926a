# A look-up on the target fails a restore

Found by the independent tester of recovery, a model.

- **Symptom.** After a client has asked the empty target for the outcome of an id in the backup, the restore fails halfway. Its temporary tables make the target refuse another.
- **Cause.** The look-up stores a fence, and `Restoration.commitRows` inserts the backup's outcome under the same key.
- **Fix.** `TargetOutcomes` first deletes the target's outcomes of the ids that the backup has, also as later transactions of a pipeline or as purged ids. It names each committed id that was reported as
  `not_committed`: an empty cluster cannot know that it will be restored. From the restore's first change to its last, a look-up gets 57P03 and the sequencer appends no fence.
- **Cost.** One more pass over the file if the target has outcomes of request ids.
- **Test.** `RestoreTest.restoresAfterLookUpsOnTheTarget` and `restoresManyUniqueConstraintsWhileClientsUseTheTarget`.
