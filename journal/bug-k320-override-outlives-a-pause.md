# K320: a pause during force-rejoin discarded the surviving log

**Found by** the fixer of recovery, a model.

**Symptom.** Two log replicas lost their disks, and the operator overrode them. The survivor paused for a moment before its own override. The two empty
replicas elected a leader, and the cluster lost all its data.

**Cause.** An override stayed in effect until the replica had caught up. Each round of the gate took the restriction from the replicas that answered within
500 ms, so one missed answer lowered it to the empty log.

**Fix.** The override covers only the replicas that were absent in the round after it. While another one is silent, the gate applies its normal rule.

**Cost.** If that replica is lost too, the operator runs the command again.

**Test.** `RejoinGateTest.overrideWaitsForAReplicaThatFallsSilentAfterwards`.

It and `ForceRejoinTest.overriddenReplicaWaitsForAPausedSurvivor` failed with the fix reverted. [K440](bug-k440-survivor-paused-at-override.md) covers a pause at the override itself.
