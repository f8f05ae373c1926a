# K441: force-rejoin failed if the surviving log replica had been slow

**Found by** the independent tester of operations, a model.

**Symptom.** A follower lagged by about a second beside large statements, was killed, and later was the only survivor. After the override, 24 of 36 partition replicas could not
return to its log, and the cluster stayed down.

**Cause.** The fix of [K65](bug-k65-workers-ahead-of-log.md) retained a checkpoint only if a log replica reached it while it was the current one. Staged commits replace it every second,
so a slow replica never did. Meanwhile it truncated its log past the retained checkpoint.

**Fix.** `RetainedCheckpoints` also keeps the next checkpoint until the replica has passed it, and a replica truncates only up to the timestamp that it has reported. The next checkpoint
is then never below the replica's snapshot. The partition replays from it, or rolls it back by the replica's lag.

That was not enough on a busy machine with a history retention of 5 s, where 6 and 14 of 36 replicas still failed. A pass of the worker's maintenance, which advanced the
links, took up to 18 s and missed most checkpoints. Now each checkpoint also advances them when it is written.

**Rejected.** Limiting truncation to the retained checkpoints. That covers any lag, but heartbeats would need them for each partition and log replica, and a worker that
retains nothing would let the log grow without bound.

**Cost.** While a log replica is down, a worker keeps two checkpoints for it. They share most of their runs.

**Remaining.** A survivor that lagged by more than `history-retention-seconds`, or that failed between installing the leader's snapshot and its next heartbeat, has the limits of K65.

**Tests.** `returnsToALogReplicaThatNeverReachesTheCurrentCheckpoint` and `retainsACheckpointThatMaintenanceHasNotSeen` in `CheckpointRollbackTest`, and `ClusterControllerTest.letsNoLogReplicaTruncatePastItsReportedTimestamp`.
