# Frequent changes of leader starved requests for row locks

**Found by** `CommitSimulationTest.batchesOfKeysAreSerializable`, the first simulation with row locks and faults at version 0.6. The fix of [K536](bug-k536-jobs-run-twice.md) had caused it, and no release had it.

**Cause.** Each new leader grants no row lock for 1.5 s. If leaders changed faster than that, a locking clause got 57P03 after 30 s.

**Fix.** A request that has been unanswered for 5 s is served at once, as every request was in 0.5.0. COMMIT's check against the lock history remains the guarantee.

**Failed attempt.** Accepting the 57P03 in the simulation would have weakened it, and its clients then still missed their deadline.

**Cost.** After an outage of over 5 s, a waiting request can take a lock before its holder has reclaimed it. A write with a locking subquery has no such limit; that was not tested.

**Test.** That simulation, which fails without the fix.
