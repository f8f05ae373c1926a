# K191: `cluster stop` missed a node with its own `data-dir`

**Found by** the independent tester of faults, a model, in the fixes of K97 and K98.

**Symptom.** Without a pid file, `cluster stop` left a node running whose `data-dir` was not the default. A `data-dir` that was a file gave the exit status of a failed disk.

**Cause.** `LocalNode.findProcess` looked for the lock in the default directory. `NodeCommand` took every I/O error at the start for a disk failure.

**Fix.** The lock is sought in the configured directory. A `data-dir` or `pid-file` of the wrong file type is an invalid setting.

**Tests.** `stopsANodeWhosePidFileWasDeleted` and `dataDirectoryThatIsAFileIsAnInvalidSetting` in `ClusterCommandsTest`.
