# K1172: a restart beside a leader that loses large packets stops all commits

**Open.** Only the reasons in the status were corrected; they named the healthy nodes.

**Found by** the independent tester of the log's fixes, a model.

**Symptom.** The leader's large packets are dropped, a client writes 10 KB, and a follower restarts before the leader has resigned. Nothing commits until the network is repaired.

**Cause.** No barrier can commit, so the restriction comes from all members, and includes the entry that only the leader has. The restarted replica may have acknowledged it and lost it, so it votes only for that leader, which wins and resigns in turn.

| Option | Verdict |
|---|---|
| Ignore the entries that a former leader reports as never committed by itself | Plausible, and not built. It is a new safety rule: another replica may have received such an entry, been elected, and committed it with the forgotten acknowledgment |
| Let a leader that resigns delete its uncommitted entries | The gate already copes with that, as with a crash before the `fsync`. JRaft has no call for it |

**Expected failure.** `LogSimulationTest.commitsResumeIfAFollowerRestartsBeforeALeaderWithoutReplicationResigns`.
