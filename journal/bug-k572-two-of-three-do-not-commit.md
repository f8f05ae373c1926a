# K572: two of three log nodes run, and nothing commits

**Open.** No fix has been tried.

**Found by** the independent tester who followed up earlier suspicions, a model.

**Symptom.** One node is paused until the log removes it, and another fails before it has been added again. Or one disk hangs while another replica restarts with an empty disk. Release 0.4.0 resumed in both.

**Suspected cause,** from reading the code. The leader removes a member after 5 s of silence, and the remaining two need each other to add it again. The fence of `RejoinGate` needs an fsync on all three members.

**Expected failure.** `KnownClusterIssuesTest.twoOfThreeNodesCommitAfterOneOfThemWasPaused`. The hanging disk has no test.
