# Identity values repeated after force-rejoin

**Found by** the independent tester of operations, a model. After the override, two gateways gave new rows the same identity values.

**Cause.** A gateway kept a block of the sequence that the lost end of the log had reserved, and the new leader reserved it again. The same
holds for all that a gateway caches by catalog version or table id, because the surviving log uses those numbers again.

**Fix.** An override adds 2^20 to the term. A node's `LeaderClient` refuses a leader beyond such a gap, and the node then replaces its gateway,
with all sessions and caches, inside the process. Clearing single caches would have missed the next one that is added. Exiting would have
left the cluster down.

**Sibling.** Topology versions were used again too, so workers ignored them. The controller now proposes a version above every worker's, which
keeps each replica that a worker reports.

**Cost.** An override closes all sessions. A gateway that was paused throughout, and finds the leader at the same address, notices the
override only at its next heartbeat, within 200 ms.

**Tests.** `ForceRejoinTest` and `ReplicaRemovalTest.supersedesTopologiesThatTheLogHasLostAndKeepsTheirReplicas`.
