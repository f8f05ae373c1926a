# K570: a leader that could not replicate large entries kept its role

**Found by** the independent tester of the log's replicas, a model.

**Symptom.** If the leader's network dropped packets of over 1,500 bytes, one row of 10 KB stopped all commits. Every node still answered 200 on `/health`.

**Cause.** Heartbeats and latency probes are small and have their own connection. Nothing reacted to entries that were never acknowledged.

**Fix.** `FollowerProgress` counts a follower as cut off from the entries if it answers heartbeats, has acknowledged none for 4 s, a request to it has timed out, and its disk has all that it has received.
If the rest is no quorum, and the followers can elect a leader by themselves, the leader stops its heartbeats and starts no election for 3 s.

| Option | Verdict |
|---|---|
| Transfer the leadership | JRaft first sends the successor all entries, which is what fails |
| Raise the own term | It needs the disk, and JRaft keeps sending heartbeats while that write hangs |
| Resign whenever the oldest proposal is seconds old | Rejected unbuilt. Slow disks on both followers would cause elections that they cannot finish, and end the reads too. One entry of 192 MiB would never commit |
| Judge by the last index in the follower's heartbeat answers | Rejected unbuilt. An entry that arrives after its request has timed out looks like a disk that is behind. The durable index in the latency probes tells the two apart |

**The other direction.** A leader that receives no large packets replicates well, but gets no large commit request. From cluster version 0.6, each follower sends 12 KB to the other members once a second, which they return.
A failure counts as the worst round trip, so the rule for slow leaders hands over. The leader sends none, because they would queue behind its entries.

**Health.** After 5 s without a commit of a pending proposal, the leader names the members that store nothing. From cluster version 0.6 every heartbeat carries that to `/health` and `cluster status`.
A log node without a leader names the members that do not answer. Logins and reads do not depend on either.

**Cost.** With the packets dropped, the longest time without a commit was under 5 s, and before there was none within 36 s. The large probes take 24 KB/s for each follower and peer. A faulty node can win a later election, and then costs those seconds again.
Three nodes that shared one core wrote and deleted rows of 10 KB for 150 s without an election or a 503.

**Tests.** `LogAvailabilityTest` on JRaft, `FollowerProgressTest` for the cases in which the leader must stay, and `LogSimulationTest.commitsResumeIfOnlyTheHeartbeatsOfTheLeaderArrive` for the limit of 10 s.
The planted bug is `log-leader-without-replication`.
