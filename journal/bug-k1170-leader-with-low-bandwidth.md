# K1170: a leader whose bandwidth was below the write rate never handed over

**Partly fixed.** With 100 Mbit/s that the connections share fairly, and rows of 4 MB, a point write still takes 1.9 s on nodes of one host. `LogAvailabilityTest.leaderWhoseEntriesAloneAreSlowIsReplaced` is the expected failure.

**Found by** the independent tester of the log's fixes, a model.

**Symptom.** With 10 Mbit/s for the leader and 12 sessions that wrote rows of 100 KB, a point write took 2.5 s for as long as the fault lasted.

**Cause.** The successor had to have all entries of the previous second, and the backlog kept both followers further behind. In 0.5.0 transfers began, but each timed out: JRaft gives the successor 500 ms to receive the backlog.

**Fix.** The most up-to-date follower always qualifies. If the transfer times out, the leader resigns, as in [K570](bug-k570-leader-that-cannot-replicate.md).

**Cost and limit.** Resigning discards the backlog, which the gateways send again. The tester's point write then took 0.05 s. The verdict still comes from the probes, so a link that delays no small packet and no request beyond its timeout passes for load.
A rule on the backlog alone was rejected unbuilt, because a bulk load on saturated cores would meet it.

**Tests.** `SlowLeaderDetectorTest.transfersAlthoughTheSlowLinkKeepsAllFollowersBehind` and `LogAvailabilityTest.slowLeaderResignsIfItsTransferTimesOut`.
