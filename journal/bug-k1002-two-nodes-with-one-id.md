# K1002: two nodes that joined with the same id could both be accepted

**Found by** `MembershipTest.onlyOneOfTwoNodesThatJoinWithTheSameIdAcceptsSessions`, which failed once on a busy machine.

**Symptom.** One topology gave the id to the first node, and the next one to the second. Both accepted sessions.

**Cause.** The second node's heartbeat arrived while the first topology was being committed, so it was not refused. The controller then merged it over the registered node.

**Fix.** The controller discards a stored heartbeat whose address contradicts the topology. That costs nothing.

**Test.** `ClusterControllerTest.keepsTheAddressOfANodeWhoseIdAnotherHasReportedTooEarly`, which fails without the fix.
