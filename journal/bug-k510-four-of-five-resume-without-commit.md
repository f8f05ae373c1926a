# K510: four of five log replicas resumed without an acknowledged commit

**Found by** an independent tester who followed up the manual's caveats, a model.

**Symptom.** A commit reached three of five replicas. All stopped, two of the three came back on old copies of their disks, and the third came late. After 10 s the log resumed without the commit.

**Cause.** [The fence](log-absent-replicas.md) assumed that at most one reporter has an old disk.

**Fix.** `RejoinRule.toleratesAbsence` trusts only a reporter that has caught up since its own start. The delay of 10 s still says when a fence is tried, and no longer affects what the log tolerates.

**Rejected.** Never tolerating an absent member, as in 0.4.0. With one of five nodes removed and another down, the restart of a third would then stop the log, although the two that kept running are known to be intact.

**Cost.** After a power loss, five replicas wait for the fifth, unless it had been removed before. An operator starts an empty node in its place, which loses nothing, or runs `force-rejoin`.

**Remaining.** Disks that were copied while the log had three members count against that log: two of them and a third that missed the growth form a complete log of three, if the added nodes do not answer.

**Tests.** `LogSimulationTest` now gives five replicas any two bad disks with a running clock, and `waitsWhileOneReplicaIsAbsentAndTwoOfFiveDisksAreEmptyOrOld` has the scenario. The planted bug
`log-trusted-disk` is the rule of 0.5.0. `AbsentReplicaTest.fourOfFiveWaitForTheAbsentReplicaOrAnOverride` runs both ways out on JRaft.

Three tests required the withdrawn behavior:

| Test | Replacement |
|---|---|
| `AbsentReplicaTest.fourOfFiveResumeWithAnOldDisk` | The test above, and `oldDiskRejoinsWithoutALeaderWhileOneOfFourMembersIsAbsent` for the fence |
| The progress check of `LogSimulationTest` | All survivors restart only after the removal of the lost replica. The check now runs for every seed |
| The history checker's fault `absent_replica` | It always waits for the removal, as it did with three replicas |
