# K535: a block that had rewritten a table locked a row that another held

**Found by** the independent tester of earlier testers' leads, a model.

**Symptom.** A migration and a consumer claimed the same job, and both committed.

**Cause.** A lock is a hash of a table's id and a key. The rewritten table has a new id, which no other session knows before the commit.

**Fix.** Before a clause locks rows of such a table, `LockAcquisition.tryLockOriginals` locks all rows of the original, as PostgreSQL's table lock would have.

**Rejected unbuilt.** Locking only the same key under the original's id is cheaper, but a rewrite can change keys, with `USING` or a new primary key.

**Cost.** One read of the table for each snapshot of such a transaction, and 54000 above 250,000 rows. `SKIP LOCKED` waits there.

**Test.** `LockingClauseTest.lockOfARewrittenTableConflictsWithThoseOfItsOriginal`.
