# K1031: a claim that joined its table with itself got 40001 for a later job

**Found by** a tester of the fix of K536, a model, as a lead. Reading the code added the second form.

**Symptom.** `SELECT ... FROM jobs a JOIN jobs b ... LIMIT 1 FOR UPDATE SKIP LOCKED` filled its LIMIT, and COMMIT still got 40001 if a job arrived that sorted first. So did a claim of the keys (1, 2) and (2, 1) with a join or `FOR KEY SHARE`, if (1, 1) arrived.

**Cause.** COMMIT validates such a claim restricted to its locked keys. The restriction was left out if two targets had one table, and it tested each key column by itself.

**Fix.** The targets of one table share the union of their keys, which selects the access path. A further condition tests the lock id, which identifies the whole key.

**Cost.** One hash for each row that the restricted plan reads.

**Test.** Four rows of `LockingClauseTest.commitValidatesOnlyTheRowsThatAClaimHasReturned`, of which the two that commit failed before the fix.
