# A node that could not load zstd exited when it took over the archive

**Found by** the independent testers of the design and of backups, both models. With the library's directory gone, the loss of one node of three stopped a second one.

**Cause.** zstd-jni loads at its first use and throws an `Error`, which halts the node. The launcher passed the documented `-DZstdTempFolder` only to nodes.

**Fix.** Every log replica loads the library at its start, and again before each task, because a failed class initializer is never repeated. The archive's threads report all failures
except a `VirtualMachineError`. The backup commands get the two options that name temporary directories. Passing all options would give them a node's heap, collector and agent ports.

**Cost.** A standby loads the library although it may never use it.

**Tests.** `ArchiveFaultTest.nodeServesWithoutZstdAndReportsWhatTheArchiveLostWhileItWasDown`, and `.ci/check-archive` for the launcher.
