# K573: `force-rejoin` exits with 0 and does nothing

**Open.** No fix has been tried.

**Found by** the independent tester of the log's replicas, a model.

**Symptom.** One of two members is lost for good, and the override on the two other nodes leads to no election: if the removed replica was only paused or cut off, or if it was just being added again.

**Suspected cause,** from reading the code. `RejoinGate` ignores an override once its replica has caught up. `RejoinRule.findReinstatement` returns nothing for a joint membership.

**Expected failure.** `KnownLogIssuesTest.overrideResumesWithARemovedReplicaThatNeverRestarted`. The joint membership has no test.
