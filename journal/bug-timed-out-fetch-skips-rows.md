# A FETCH that timed out skipped rows

**Found by** the independent tester of the fixes to cursors, a model.

**Symptom.** After a FETCH failed with 57014, the next one continued behind the rows that the first had read. PostgreSQL fails it with 55000.

**Cause.** The cursor was marked as failed only if its own read threw, and not if sending the rows did.

**Fix.** Any failure while fetched rows are sent marks it, also in a resumed portal.

**Test.** `OpenCursorTest.fetchThatTimesOutSkipsNoRows`.
