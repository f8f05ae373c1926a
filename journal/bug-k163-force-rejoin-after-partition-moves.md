# K163: force rejoin after partition moves (open)

**Found by** the independent tester of the operator's tools, a model.

**Symptom.** After `force-rejoin` the cluster stays down if partitions moved in the lost entries.

**Cause.** `ClusterController.advanceTopology` proposes a version above the workers', and `Sequencer.appendProposal` accepts only the next one. A fix must also keep a worker that starts late from deleting a partition's only replica.

**Open.** No fix was attempted, and there is no test yet.
