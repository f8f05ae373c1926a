# K1171: writes hung on a gateway whose path to the leader dropped large packets

**Found by** the independent tester of the log's fixes, a model.

**Symptom.** A write of 10 KB had no answer after 70 s and stalled the gateway's other writes, while `/health` answered 200. A complete cut of the same link was tolerated.

**Cause.** The route to the leader and the node's state depended only on small calls.

**Fix.** From cluster version 0.6, every node sends the leader 12 KB every 2 s. After three failures in a row, `LeaderClient` prefers a follower as its route. After three more on that route, `/health` answers 503 with the reason.
A node no longer chooses itself as that follower.

**Cost.** 12 KB/s of the leader's traffic for each node. The tester's write now commits after 4 to 6 s. Before `raise-version`, nothing notices lost large packets on the way to the leader.

**Test.** `LeaderClientTest.avoidsAPathThatDropsLargePacketsAndReportsIfAllDo`. The planted bug is `log-lossy-route-stays`.
