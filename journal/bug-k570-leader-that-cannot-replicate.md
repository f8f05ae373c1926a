# K570: a leader that cannot replicate large entries keeps its role

**Open.** No fix has been tried.

**Found by** the independent tester of the log's replicas, a model.

**Symptom.** If the leader's network drops packets of over 1,500 bytes, one row of 10 KB stops all commits. Every node still answers 200 on `/health`.

**Suspected cause,** from reading the code. Heartbeats and latency probes are small and have their own connection. Nothing reacts to entries that are never acknowledged.

**Expected failure.** `KnownLogIssuesTest.leaderThatCannotReplicateIsReplaced`.
