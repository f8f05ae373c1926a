# Another cluster's worker directory without a log id was adopted

**Found by** the independent tester of operations, a model.

**How it showed.** A node got the `worker` directory of a cluster with 6 partitions instead of 4, without `log-id`, as 0.3.0 writes it. It replaced the
partitions in it and exited with 70.

**Cause.** `DataDirectory` wrote its own log id into any such directory, and the worker acted on the topology stored there.

**Fix.** The worker of such a directory opens no replica until it has the cluster's topology. The node refuses the directory if the stored topology has another
number of partitions, or another address for this node, and otherwise writes the id. A directory that agrees in both cannot be told from an old copy of the node's own.

**Test.** `DataDirectoryTest.tiesAWorkerDirectoryWithoutALogIdToTheLogOnlyIfItsTopologyFits`.
