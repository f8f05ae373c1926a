# K575: failovers keep a dead gateway's lock, and a restarted follower deposes the leader

**Open.** No fix has been tried.

**Found by** the independent tester who followed up earlier suspicions, a model, and the independent tester of the log's replicas, a model.

**Symptom.** The advisory locks of a killed gateway stay for as long as the leader changes every few seconds. One of five replicas that restarts while it cannot reach the leader causes an election, although the other three hear that leader.

**Suspected cause,** from reading the code. Each new `AdvisoryLockManager` starts every lease anew. `RejoinRule.findLeader` believes only the leader's own report, so the gate fences the healthy followers.

**Expected failure.** `KnownLockIssuesTest.advisoryLockOfASilentSessionExpiresAcrossFailovers`. The election has no test.
