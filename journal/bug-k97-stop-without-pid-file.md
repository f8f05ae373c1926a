# K97: `cluster stop` succeeded without stopping a node whose pid file was deleted

**Found by** an independent tester of the operator's tools, a model, as a suspicion.

**Cause.** A local node's process was found only through its pid file, so without that file it counted as stopped.

**Fix.** The lock of the data directory, which also holds the process id, is the second source. It cannot be the only one, because a node releases it before
its process has exited and freed its ports.

**Test.** `ClusterCommandsTest.stopsANodeWhosePidFileWasDeleted`.
