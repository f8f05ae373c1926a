# The operator's commands misled

**Found by** the independent testers of operations and of recovery, both models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An added role was listed as serving, but had no effect | The controller kept the roles of the first heartbeat | It registers added roles, unless the node was drained | `ReplicaRemovalTest.registersAnAddedRoleUnlessTheNodeIsDrained` |
| `status --config` failed without a leader, and named no awaited node | It first asked the leader for the topology | It then asks the nodes in the file, and names the silent ones | `ForceRejoinTest` |
| A drained node seemed to serve, and `drain` never returned, once another node had its address | Nodes were identified by address | A status carries the node's id, and a vote belongs to the node with the log role | `ReusedAddressTest` |

`wait-for-node` now also requires a recent heartbeat, so it does not succeed for a killed node. No test covers that.

**Cost.** None.
