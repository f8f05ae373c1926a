# K440: a pause at the moment of force-rejoin founded a second log

**Found by** the independent tester of operations, a model.

**Symptom.** Two log replicas lost their disks, and the survivor was paused for 3 s while the operator overrode them. They founded a new log. The cluster then stayed down
with "the replicas belong to different clusters", or the survivor exited.

**Cause.** The fix of [K320](bug-k320-override-outlives-a-pause.md) took a replica for lost if it missed one round of 500 ms after the override. The operator had seen it answer.

**Fix.** `OverrideScope` covers an absent replica only once it has been silent for 10 s, and not if it has answered since the override. After any silence, a replica that
has reported entries is not covered if all remaining logs are empty.

**Cost.** An override can take effect up to 10 s later. To found a new log without a replica that they have seen, empty replicas need a restart.

**Tests.** `ForceRejoinTest.overriddenReplicaWaitsForAPausedSurvivor` and `OverrideScopeTest`.
