# Stalled readers, idle cursors and stalled COPY clients starve other sessions

**Found by** the independent testers of overload, clients and leads, all models.

**How it showed.** Beside 32 idle cursors, every query of more than 2,048 rows got 53000. So did every large COPY beside 256 stalled ones. A large
query waited without end behind one client that did not read.

**Cause.** `StalledClientPolicy` runs only while output is blocked, not while a session is idle in a transaction or, by inference, waits for COPY
data. `MemoryPool` skips a waiter that does not fit beside the stalled bytes, and restarts its timeout at every grant to a later one.

**Fix.** `StalledClientPolicy` also runs while a session that holds a permit waits for input. The other two cases are open.

**Test.** `MemoryBoundsTest.idleCursorsYieldToOtherQueries`.
