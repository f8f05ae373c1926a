# A corrupt log entry that the snapshot covered discarded all later entries

**Found by** the independent tester of operations, a model, as a lead.

**How it showed.** A sole log replica with one changed byte below its snapshot waited for `force-rejoin`. After it, 55 of 151 acknowledged rows were left.

**Cause.** `SegmentRecovery` scanned the first segment from its start, and stopped at the first invalid record even if nothing needed that entry.

**Fix.** `Segment.skipCoveredDamage` starts the segment at the snapshot's last entry, or at the next one, if that has the snapshot's term. The file is
unchanged. If the snapshot's last entry is itself damaged and the next starts a term, or the segment's header is damaged, the replica counts as damaged as before.

**Tests.** `ReplicaStoreTest.skipsACorruptEntryThatTheSnapshotCovers` and `detectsDamageThatReachesPastTheSnapshot`.
