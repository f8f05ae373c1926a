# K303: an INSERT got 25P01 after its batch had run under a session's id

**Found by** the independent tester of clients, a model. The fix of K171 caused it.

**Symptom.** After a complete batch whose first row had a NULL, every later execution of that prepared statement got 25P01. With `reWriteBatchedInserts` it happened once.

**Cause.** Within a batch pgJDBC prepares the statement again, for other parameter types or for fewer rows. `SplitRequestGuard` took the two for neighbours in one string.

**Fix.** `isBatchVariant` recognizes both forms, and they are not linked. A string with two such neighbours that the driver splits between them is part of [K178](bug-k178-unrecognized-driver-sync.md).

**Test.** `BatchBoundaryTest.insertMayFollowItsCompleteBatchUnderASessionId`.
