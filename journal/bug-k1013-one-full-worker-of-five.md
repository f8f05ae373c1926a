# K1013: with five log replicas, one full worker refuses writes

**Open.** No fix has been tried.

**Found by** the fixer of full disks, a model, with `workload run history --faults failed_write,full_disk` on five nodes. Release 0.5.0 fails that run too.

**Symptom.** Writes and deletions got 53100 for 0.9 s after one disk had filled. Nothing was lost.

**Cause.** Five log replicas truncate only below three checkpoints of each partition, so `DiskPolicy` needs room on all three replicas. The refusal ends when the controller adds a fourth, at its next check of the capacities.

A majority would do while the partitions can move. If they cannot, because of their zones or for lack of room, the log would then grow until it has filled the other disks too. So a fix must ask the placement whether a move is possible, before it derives the limits.

**Expected failure.** `DiskPolicyTest.oneFullWorkerOfFiveRefusesNothingWithFiveLogReplicas`.
