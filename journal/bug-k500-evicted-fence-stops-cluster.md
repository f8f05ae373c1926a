# K500: an evicted fence left two holders of a lock, and no node could lead

**Found by** the independent tester of access control, a model. Another tester, a model, showed the late commits.

**Symptom.** A session held an advisory lock while 50,000 later sessions were looked up. Another session then got the lock, and the first could still commit under a request id.
After the next failover every leader stopped with `RowLock ... is blocked`, also after a restart of all nodes.

**Cause.** Evicting a fence fences all older sessions, but left their locks in the cluster state. The sequencer released those locks only in memory, so the log got a second holder.

**Fix.** `AdvisoryLockManager.revokeIfFenced` logs the release before the lock is free, and a new sequencer does the same for each fenced holder. That also repairs the state of 0.5.0.
A commit of a fenced holder is refused. A fenced id has at most 64 characters, where any text had been accepted.

**Rejected.** Removing the locks in `ClusterState.fenceSession` changes the result of a record, so it would have had to wait for the cluster version.

**Cost.** One record for each such session.

**Tests.** `ClusterStateSimulationTest.evictedFencesLeaveOneHolderOfEachLock`, with the planted bugs `state-unlogged-revocation` and `state-fenced-holder-commits`, and
`StateLimitsTest.leadsFromAStateWithTwoHoldersOfOneLock`. A node that 0.5.0 had left unable to serve was started on this release, and granted the lock.
