# K575: failovers kept a dead gateway's advisory lock

**Found by** the independent tester who followed up earlier suspicions, a model. K575's other form, a restarted follower that deposes the leader, is a bug of the rejoin gate.

**Symptom.** The advisory locks of a killed gateway stayed for as long as the leader changed every few seconds.

**Cause.** Each new `AdvisoryLockManager` started every lease anew, and the log had no record of the silence.

| Option | Verdict |
|---|---|
| Log every renewal | Rejected unbuilt: two entries per second and gateway, for a rare case |
| Log the timestamp at which a silence began | Rejected unbuilt: a leader whose clock is ahead would revoke a live holder's lock |
| The same in serving time | Rejected unbuilt: that stands still until a new leader has heard from the workers |
| Count seconds of silence in the log (chosen) | Each is measured on one leader's monotonic clock, and no two overlap |

**Fix.** Once a second, a leader adds 1 to the count of each holder that it has inherited and not heard from, in one `SessionsSilent` record, and revokes at 9. A renewal resets the count, and is answered only after that has committed.
So a lock still outlasts the 8 s after which its gateway ends the session. The record needs cluster version 0.6.

**Limits and cost.** The silence under the leader that last heard the session is not counted, nor a term of under a second. Without a failover nothing is logged; after one, at most nine records and one for each late gateway.
With the leader paused every 5.5 s, the waiter got the lock after 13 s, and before not within 60 s.

**Tests.** `AdvisoryLockExpiryTest`, whose first test fails without the count. The planted bug `advisory-lock-silence-outlasts-renewal` fails the second.

`AdvisoryLockSimulationTest` had left out seed 705 for this bug, and runs 1,000 seeds now. Its faults replace the leader every 70 ms without end, so no lease of any length could expire, and the 57P03 of seed 322 was correct.
They now end after 25 s, and every request must then succeed as before.
