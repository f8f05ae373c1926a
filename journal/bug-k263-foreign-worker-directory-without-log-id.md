# Another cluster's worker directory without a log id was adopted

**Found by** the independent tester of operations, a model.

**How it showed.** A node got the `worker` directory of a cluster with 6 partitions instead of 4, without `log-id`, as 0.3.0 writes it. It replaced the
partitions in it and exited with 70.

**Cause.** `DataDirectory` wrote its own log id into any such directory, and the worker acted on the topology stored there.

**Fix.** The worker of such a directory opens no replica until it has the cluster's topology. The node refuses the directory if the stored topology has another
number of partitions, or another address for this node.

That still adopted and overwrote a directory that agreed in both, and a refusal exited with 70. It now exits with 1, and the node also asks the log for the entry after the newest checkpoint:

| The log | The directory |
|---|---|
| Has that entry, or has lost it by an override | Is adopted |
| Is complete, and lacks it | Is refused |
| Is truncated, and lacks it | Is refused if its topology cannot precede the cluster's. Otherwise its files are moved to `unidentified-*`, unread |

No evidence decides the last case. Earlier releases stored only the topology, the catalog, rows and timestamps, and a truncated log does not know when it was founded. So two clusters
that ran one script at the same addresses can have directories that differ only in old timestamps.

**Cost.** A worker that had fallen behind the log before the upgrade keeps its old files until the operator deletes them.

**Tests.** `ForeignWorkerDirectoryTest` and `DataDirectoryTest.tiesAWorkerDirectoryWithoutALogIdToTheLogOnlyIfItsTopologyFits`.

Both failed with the whole fix reverted, and with only the question to the log reverted. The system test then fails by its timeout, because the node keeps running.
