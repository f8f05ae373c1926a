# K98: a disk failure at the start gave exit status 1

**Found by** an independent tester of durability, a model, as a suspicion. The manual promises status 70 for a failed write or `fsync`.

**Cause.** An I/O error during the start reached the handler for the errors of all commands.

**Fix.** `tidemark node` returns 70 for it. Refused settings and directories keep status 1.

**Test.** `ClusterCommandsTest.fullDiskAtTheStartGivesTheExitStatusOfAFailedWrite`.
