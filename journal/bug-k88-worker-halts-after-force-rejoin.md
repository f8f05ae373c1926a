# A worker with a newer checkpoint halted after force-rejoin

**Found by** the independent tester of operations, a model, in about one override of four.

**Cause.** A restarted worker took a silent log for its head, so all its replicas joined the shared cursor, which starts at the oldest. If the
surviving log continued that one but not another, applying the next entry to the other broke an invariant.

**Fix.** A replica joins only after an entry has continued its checkpoint. `SharedFollower` also returns a member whose timestamp is inside an
entry to its supervisor, which [rolls it back](bug-k65-workers-ahead-of-log.md).

**Cost.** None.

**Tests.** `SharedFollowerTest` and `WorkerRecoveryTest.checkpointServesOnlyOnceTheLogHasContinuedIt`.
