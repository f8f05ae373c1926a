# Stalled readers, idle cursors and stalled COPY clients starve other sessions

**Found by** the independent testers of overload, clients and leads, all models.

**How it showed.** Beside 32 idle cursors, every query of more than 2,048 rows got 53000. So did every large COPY beside 256 stalled ones. A large
query waited without end behind one client that did not read.

**Cause.** `StalledClientPolicy` runs only while output is blocked, not while a session is idle in a transaction or, by inference, waits for COPY
data. `MemoryPool` skips a waiter that does not fit beside the stalled bytes, and restarts its timeout at every grant to a later one.

**Fix.** `StalledClientPolicy` also runs while a session waits for input in the middle of a request (COPY data, a large message, a pipeline), or
with the permit of a cursor. Stalled work also ends within its quarter of the pool if a waiter fits only without it. Grants to others do not restart
the timeout of a waiter that does not fit beside idle work, and only work that began to wait within 10 s after a waiter may pass it.

A session between two requests that has no large result open is never ended. Its transaction keeps its share of the pool.

**Tests.** `MemoryBoundsTest.idleCursorsYieldToOtherQueries` and `incompleteMessagesYieldToOtherStatements`;
`MemoryPoolTest.waiterThatCannotFitTimesOutWhileOthersPassIt` and `stalledWorkWithinItsShareEndsForAWaiterThatCannotFit`.
