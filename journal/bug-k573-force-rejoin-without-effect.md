# K573: `force-rejoin` exited with 0 and did nothing

**Found by** the independent tester of the log's replicas, a model.

**Symptom.** One of two members was lost for good, and the override on the two other nodes led to no election: if the removed replica had only been paused or cut off, or if it was just being added again.

**Cause.** `RejoinGate` ignored an override once its replica had caught up. `RejoinRule.findReinstatement` returned nothing for a joint membership. The command did not look at the result.

**Fix.**

- An override resumes the gate's rounds until a leader answers. A replica that has caught up keeps its restriction, and only asks for the change of members, after raising the term by 2^20.
- A joint membership without a quorum becomes its larger group. Each replica does that for itself, because release 0.5.0 would count a member twice.
- The command overrides every log replica that answers, and returns once a barrier commits. After 30 s without progress it fails with each replica's reason. On a log that commits it does nothing.
- A member that has never answered gets its 10 s too. That was a lead of the same tester.

| Option for the command | Verdict |
|---|---|
| Override one replica, and fail unless the log resumes | The first call of the documented procedure would fail whenever two replicas need one |
| Override one, and succeed if others still wait | Status 0 would again not mean that the log commits |
| Override all (chosen) | Scripts that call it for each replica still work |

**Cost.** The command blocks, and fails if it is run before the empty replicas have started. The override stays in effect after a failure.

**Tests.** The three tests of overrides in `LogAvailabilityTest`, `OverrideScopeTest` and `ForceRejoinTest`. The planted bug is `log-override-keeps-joint-membership`.
`ForceRejoinTest.overriddenReplicaWaitsForAPausedSurvivor` now expects the command to fail while the survivor is paused, and calls the endpoint itself where it needs the override of a single replica.
