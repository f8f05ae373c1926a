# K350: idle cursors gave other transactions a false 40001

**Found by** a developer, a model, with the script of K257. The fix of K232 caused it, so no release has it.

**Symptom.** Beside 200 idle cursors of 400 KB, a transaction with 999 point reads got 40001 for a row that it had not read. One large idle transaction had the same effect.

**Cause.** Once idle sessions held their share of the pool, a transaction above 256 KiB widened its reads to whole tables, although a key takes about 70 bytes.

**Fix.** Memory that a waiter can reclaim, such as that of cursors, does not count against those reads. Beyond the share, a transaction keeps 2 MiB of them,
until other idle transactions hold half of the pool or the pool is full.

**Tests.** `MemoryBoundsTest.idleSessionCausesNoConflictOnUnreadRows` and `MemoryPoolTest.idleCursorsLeaveOptionalMemoryToOpenTransactions`.
