# K323: force-rejoin could replace the checkpoint that it needed

**Found by** the independent tester of the fixes to recovery, a model. No release had this: it was a gap in the second fix of K65.

**Symptom.** After an override, a partition reported that it could not return to the surviving log. Its retained checkpoint was the diverged one.

**Cause.** The first entry after an override has a later timestamp than the lost ones. If a heartbeat reported it before the partition got `Diverged`, the partition concluded
that the survivor had reached its checkpoint.

**Fix.** After a restart or an override, a partition uses the reports only once it has applied an entry of the present log (`LogTimestamps`). Requiring that of each
report would have left a lagging partition without any.

**Test.** `LogTimestampsTest`.

Both of its cases failed when `getTimestampsFor` returned the reports to every partition. No system test reaches the race.
