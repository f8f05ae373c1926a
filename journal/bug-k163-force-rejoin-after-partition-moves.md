# K163: the cluster stayed down after force-rejoin if partitions had moved

**Found by** the independent tester of the operator's tools, a model.

**Symptom.** After `force-rejoin` the cluster stayed down if partitions moved in the lost entries.

**Cause.** `ClusterController.advanceTopology` proposed a version above the workers', and `Sequencer.appendProposal` accepted only the next one.
The controller's test used a model of the log that lacked this check.

**Fix.** The sequencer accepts any higher version. That alone would let a worker that starts late adopt a topology without its replicas, and delete
the only ones. So a worker deletes a replica only after the controller has seen every partition served, and keeps it running until then. `Placement`
assigns such a replica if the partition has no other. A topology also replaces a stored one of the same version, which only lost entries can have written.

**Cost.** While any partition is down, moved replicas keep their disk space.

**Tests.** `ForceRejoinTest.continuesAfterPartitionsMovedInTheLostEntries`, `ReplicaRemovalTest.assignsTheOnlyServingReplicaOfAPartitionToItsWorker`, and
`unassignedReplicasStayUntilTheirTopologyIsAvailable` and `topologyReplacesALostOneOfTheSameVersion` in `WorkerRecoveryTest`.
