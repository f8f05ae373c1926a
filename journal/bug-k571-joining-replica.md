# K571: a joining log replica votes too early, or blocks other changes

**Open.** No fix has been tried.

**Found by** the independent tester of the log's replicas, a model.

**Symptom.** A new replica becomes a member before it has the log, so with one hanging disk all commits wait for its copy. While it copies, a slow leader cannot hand over. An unreachable new replica keeps a restarted one out.

**Suspected cause,** from reading the code. JRaft counts a replica as current within 1,000 entries of any size. It refuses a transfer of the leadership during a change of members, and one failing peer fails the whole change.

**Expected failure.** `KnownLogIssuesTest.newReplicaCopiesTheLogBeforeItBecomesAMember`. The blocked handover and the excluded replica have no test.
