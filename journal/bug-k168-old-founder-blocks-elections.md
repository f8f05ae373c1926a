# K168: a founder with an old disk kept the others from electing a leader

**Found by** `RejoinGateTest.founderOfAGrownClusterWaitsForItsSeeds`, which timed out once on a busy machine.

**Symptom.** After a full restart, three log replicas had no leader for 30 s. One had a disk from the time when it was the only member.

**Cause.** That replica needed nobody's pre-vote, so it became a candidate at each election timeout. `RaftVoteStorage` refused its vote for itself, but its term
had risen by then. Its answers with a higher term aborted the pre-votes of the other two for as long as they arrived first.

**Fix.** A replica that is behind its vote restriction and knows no leader has no election timeout.

**Test.** The same test now delays the election for four timeouts, and checks the founder's term. Without the fix it rose from 2 to 6.
