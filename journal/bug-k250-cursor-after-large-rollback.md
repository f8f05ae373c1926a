# K250: COMMIT did not validate what a cursor read after a large rollback

**Found by** the independent tester of transactions under faults, a model.

**Symptom.** A cursor over a join stayed open while a write of 520,000 rows was rolled back to a savepoint. Another session changed a row that the cursor fetched afterwards, and COMMIT succeeded.

**Cause.** That rollback replaces the workspace, which copied the reads made so far. The cursor went on recording into the old set.

**Fix.** The new workspace shares the sets (`StreamedQueries.inheritReads`).

**Test.** `AtomicTransactionTest.validatesWhatACursorReadsAfterTheRollbackOfALargeWrite`.
