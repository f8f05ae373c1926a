# A Flush acknowledged a revocation before it applied

**Found by** the independent tester of the fix of [K523](bug-k523-late-revocation.md), a model. After `COMMIT` and Flush, 28 of 30 reads on another gateway still succeeded.

**Cause.** The session waited for the leases only before ReadyForQuery.

**Fix.** It also waits before a Flush that follows a commit, which costs such a pipeline 165 ms for each Flush.

**Test.** `PrivilegeTest.revocationAppliesOnceAFlushHasDeliveredItsCommit`, which fails without the fix.
