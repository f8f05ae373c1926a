# The founder of a grown cluster rolled it back or founded a second one

**Found by** the independent testers of durability and of operations, both models. In a cluster grown from one log replica, that node
restarted with an old or empty disk while the others were silent. It led alone, and acknowledged writes were lost or split between two
logs. Gateways of one log read from a worker of the other, and intact nodes advised emptying their data.

**Cause.** `RejoinRule` waited only for the members that the newest answering disk names, and took silent seeds for nonexistent. Calls
between nodes carried no log id.

**Fix.**

- A replica also waits for its seeds if all logs are empty, or the membership has fewer than three replicas. With three, an intact member
  knows of any growth. Waiting there too would block each full restart of a cluster whose `seeds` still name a drained node.
- Each request carries a hash of the log id, and the transport refuses it on a node of another log. That covers reads, feeds, commits,
  checkpoints and leader discovery in one place. A node exits for another log's leader only if no replica of its own log answers.
- `worker/` has its own copy of the log id, and another cluster's directory is refused. A replica serves only once an entry has continued
  its checkpoint, which also covers directories of earlier releases and of single partitions.
- A gateway accepts no session until the controller has accepted its node, so a node with a reused id commits nothing.
- Messages advise keeping a refused directory.

**Cost.** 4 bytes per request. A new cluster, or one with one or two log replicas, does not start while a seed is down.

**Tests.** `RejoinGateTest.founderOfAGrownClusterWaitsForItsSeeds`, `NettyTransportTest.refusesCallsFromAnotherLogOnAnOpenConnection`,
`DataDirectoryTest.refusesTheWorkerDirectoryOfAnotherLog`, `WorkerRecoveryTest.checkpointServesOnlyOnceTheLogHasContinuedIt` and
`MembershipTest.nodeWithTheIdOfAnotherAcceptsNoSession`.
