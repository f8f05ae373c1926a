# K768: a transaction that alone outgrew the pool got a retryable error

**Found** while the fix of K503 was checked, by a model.

**Symptom.** 120,000 INSERTs with 20 foreign keys in one block, on an otherwise idle cluster with heaps of 1 GiB, waited and then got 53000. A client retries that, and fails again.

**Cause.** `MemoryPool` gave 53200 only if the work's own context exceeded the limit. Work that grows in small steps never gets there: its session's input, and the few KiB of each
other session, fill the pool first. It then waited for memory that nobody could release.

**Fix.** `Refusals.checkOwnSize` gives 53200 to a waiter that cannot fit beside its own session even if all other work ends, once the queue has not advanced for 500 ms.
It remains 53000 if the waiter would fit without other sessions and those hold over a 64th of the pool. The same transaction now gets 53200.

**Rejected.** Adding only the session's memory to the old check leaves the error wrong as soon as another connection is open.

**Cost.** A statement within a 64th of the limit can get 53200 although it would fit once other connections close. The large INSERT of K559 had the same wait. It now gets 53200, but should succeed.

**Test.** `MemoryPoolTest.loneWorkThatOutgrowsThePoolIsOutOfMemory` and `workThatFitsWithoutManyOtherSessionsMayRetry`.
