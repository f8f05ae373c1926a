# A DELETE whose cutoff is a max() of its table does not commit beside writers

**Found by** the independent tester of overload, a model.

**How it showed.** Beside 60 writers, a DELETE of 300,000 rows older than `max(created_at)` minus an interval ran until its timeout. So did one that
joins rows which the writers update.

**Cause.** Each catch-up sees a new maximum, so the join retracts and emits all of its rows again. That takes longer than the 500 ms of a reservation
(`ReservationPolicy`), and every attempt gets a mismatch.

**Open.** No fix was attempted.

**Test.** `KnownProgressIssuesTest.deleteRelativeToMaximumCommitsBesideWriters`, expected to fail.
