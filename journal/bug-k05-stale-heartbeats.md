# Returning workers had all replicas of a partition deleted

**Found by** the independent tester of recovery, a model. Three workers that had been cut off returned together, and a partition
lost all its replicas although no process or disk had failed.

**Cause.** A worker's first heartbeat after a cut lists the partitions of its old topology as serving. The controller assigned one of
them to it again, took that heartbeat for the new replica and removed the current ones, while the worker deleted its outdated copy.

**Fix.** Each status names the topology that the worker has acted on, and the controller ignores one from before the partition's
current assignment to that worker. Comparing with the latest version instead would have hidden all replicas at every change. A replica
that is being deleted reports no data. One that is over 5 s behind the log, and so refuses reads, counts as `catching_up`, also in
`/health`. The controller judges that, because a worker without contact to the log cannot see its lag.

**Cost.** `/health` answers 503 while a worker is over 5 s behind. Heartbeats changed, which is part of the RPC version.

**Test.** `ReplicaRemovalTest`, which also delays heartbeats and topologies at random.
