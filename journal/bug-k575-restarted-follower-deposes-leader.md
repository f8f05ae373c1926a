# K575: a restarted follower deposed a leader that the others heard

**Found by** the independent tester of the log's replicas, a model. K575's other form is [a lock](bug-k575-failovers-keep-lock.md).

**Symptom.** One of five replicas restarted while it could not call the leader. After 10 s it fenced the other three, which cost an election. One of three waited instead.

**Cause.** The gate saw a leader only in that leader's own report.

**Fix.** If a member is absent, the gate asks the reporters whom they follow, and fetches that leader's report and the barrier through one of them. Both calls exist in release 0.5.0.
Believing the follower alone was rejected unbuilt: one whose disk hangs names its last leader for good, and would keep the gate from lowering a restriction.

**Cost.** One more call to each reporter in a round that has an absent member and no leader.

**Test.** `LogSimulationTest.replicaThatCannotCallTheLeaderRejoinsWithoutAnElection`. The planted bug is `log-fence-deposes-heard-leader`.
