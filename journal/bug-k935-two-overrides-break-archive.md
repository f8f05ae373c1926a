# K935: after two overrides, the archive silently stops being restorable

**Found by** the independent tester of the fix of K800, a model. It is a remainder of that bug, and **open**.

**Symptom.** Timestamps led the clock, and `force-rejoin` ran twice while the archive was unreachable and the only worker was paused. Afterwards `status` and `backup list` showed no failure or gap,
but `backup export --until latest` failed with "no archived entry follows timestamp". Queries were right.

**Cause,** from the code and the names of the segments. The first override reuses archived timestamps. The second continues beyond the archive's end, so `LogSegments.admitOverride` accepts it.
The archiver opens its cursor with the newest term, so `OverrideHistory.findRefusal` gives it the second divergence. The entries between the two are never archived, and `SegmentChain` links the new segment into the middle of a lost one.

**Fix.** None was attempted, because it was found too late to test one. The archiver could resume at the earliest override without a marker, or check that it resumes at the end of an archived entry.

**Test.** `ArchiveSimulationTest.archiveIsRestorableOrRefusesAfterTwoOverrides` is expected to fail. Its `ModelLog` reports the second divergence, so a fix in the log must change that model too.
