# K534: a gateway that was cut off kept confirming a revoked advisory lock

**Found by** the independent tester of access control, a model.

**Symptom.** After 30 s without contact to the log, a session still answered, and its `pg_try_advisory_lock` returned true although another session had the lock.

**Cause.** A session ended only when the leader reported its fence, and a lock that it already held was confirmed from memory.

**Fix.** `AdvisoryLockClient` notes when it sent the last request that the leader answered. After 16 rounds of renewals without one, which is 8 s, it ends the session; the leader revokes nothing before 9 s.
Rounds are counted instead of time, so that a pause of the whole cluster ends no session. A lock that is taken again is confirmed only within 8 s by the clock, and otherwise waits for a renewal.

**Cost.** A gateway cannot tell a partition from a cluster without a leader, so an outage of over 8 s ends the sessions that hold locks. They used to survive it.

**Test.** `AdvisoryLockSimulationTest.gatewayThatIsCutOffEndsItsSessionBeforeAnotherGetsTheLock`, with the planted bug `advisory-lock-outlives-partition`. The other test of that class asserts that failovers end no session.
