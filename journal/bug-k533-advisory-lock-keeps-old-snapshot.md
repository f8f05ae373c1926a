# K533: a transaction missed the commit of an advisory lock's last holder

**Found by** the independent testers of recorded histories and of access control, both models. The latter also found K581, the 40001 for a lock that nobody had held.

**Symptom.** With a large cursor open, or after DDL had changed an earlier plan, the lock was granted and the next query showed a finished job as pending.

**Cause.** `ClusterTransaction.advanceSnapshot` ignored that the snapshot could not move. It also left a snapshot alone that only the look-up of a request id had taken.

**Fix.** It throws 40001. That alone would fail every loop that locks the rows of a cursor, so the grant now carries a timestamp after which no other session has held the lock, and
the snapshot moves only if it is earlier. `LockReleases` keeps the last 65,536 releases; for other locks it gives the time of its oldest entry, or of the leader's start.
The timestamp is in a field that 0.5.0 leaves at 0, which means that the snapshot must move.

**Rejected unbuilt.** An array of timestamps by hash needs no eviction, but a loop's own releases would soon collide with its next key, and fail it on every retry.

**Cost.** Up to about 4 MB on the leader. After a failover, the first grant of each lock moves an older snapshot.

**Tests.** `AdvisoryLockTest.openCursorFailsOnlyALockThatAnotherSessionHasHeldSinceTheSnapshot`, `lockFailsIfDdlHasChangedThePlanOfAnEarlierQuery` and `lockThatNobodyHasHeldKeepsTheSnapshot`;
`LockReleasesTest`; and `AdvisoryLockSimulationTest`, with the planted bug `advisory-lock-release-forgotten`.
