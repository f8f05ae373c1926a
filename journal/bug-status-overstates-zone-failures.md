# Status overstated the zone failures survived

Found by the independent tester of zones, a model.

- **Symptom.** While the `fsync` of a log follower hung, `cluster status` and its metric said that one zone could fail. Killing another zone then stopped all commits.
  They also said so with all gateways in one zone, and when a node got its `zone` setting while it was being drained.
- **Cause.** `FaultTolerance` counted every log member that sent heartbeats, and no gateways. The controller ignored the whole configuration of a drained node, so that node
  stayed in the zone of its host and counted as a zone of its own, also for truncation.
- **Fix.** A member counts only while it has acknowledged the last entry, or any within 5 s. Raft's heartbeats cannot tell, because a follower answers them from memory.
  The gateways are a third limit, and a drained node's zone is updated.
- **Tests.** `RaftLogTest.noticesAFollowerThatAcknowledgesHeartbeatsButNoEntries`; in `ZoneSimulationTest`, the two `survivesNoZoneFailure...` tests and `adoptsTheZoneOfANodeThatIsBeingDrained`.
