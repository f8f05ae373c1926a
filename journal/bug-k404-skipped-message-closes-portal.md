# K404: a skipped Execute or Close closed its portal

**Found by** the independent tester who checks a record of clients' requests, a model. 0.3.0 has it too.

**Symptom.** A portal was bound before a savepoint. A pipeline then sent a write that failed, and an Execute or Close of the portal. After ROLLBACK TO SAVEPOINT the portal was gone (34000), where PostgreSQL returns its rows.

**Cause.** The write was only queued, so the next message changed the portal before the error was known.

**Fix.** `StatementStore.prepareChange` answers the queue first if the portal is older than the last savepoint. Any other portal ends with the error anyway.

**Cost.** In such a pipeline the queued writes are answered from the snapshot, even if COMMIT follows.

**Test.** `BoundPortalTest.skippedMessageDoesNotChangeAPortal`.
