# K1122: writes ran after a lock wait that a disconnect had cancelled

**Found by** the independent tester of clients and connectors, a model. 0.5.0 has it too.

**Symptom.** A client sent `SELECT pg_advisory_lock(1)` and an UPDATE as two pipelines, and closed its socket while another session held the lock. The UPDATE committed inside that session's critical section. A write that waited for a row lock did the same.

**Cause.** A disconnect cancelled a running query or lock wait, and the session went on with its buffered input. Only the later rule for abandoned writes ended the session.

**Fix.** Both rules end the session, so nothing runs after a statement that a disconnect has cancelled. Restricting that to lock waits was rejected: a cancelled `set_config` or `setval` has dependents too.

**Cost.** A client that sends a query and a write, and leaves without reading, can lose that unacknowledged write. It could already if the write took over a second.

**Test.** `AbandonedWriteTest.nothingRunsAfterALockWaitThatADisconnectHasEnded` failed for both kinds of lock without the fix.
