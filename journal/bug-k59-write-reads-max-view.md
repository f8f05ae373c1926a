# Writes that read a max() view lose their throughput under ingest

**Found by** the independent tester of overload, a model.

**How it showed.** With 510 sessions, an INSERT ... SELECT that reads one group of a view with `max(id)` fell below 10 commits per second, in 4 of 6
runs on four idle cores.

**Cause.** The read of the maximum is an open range, so the fold of a request that has waited in `FoldQueue` exceeds its budget. Its reservation
defers the other requests of the group, which then exceed their budgets too, and reservations of ranges get only 5% of the time.

**Open.** No fix was attempted.

**Test.** `KnownProgressIssuesTest.writesThatReadMaximumViewKeepTheirThroughput`, expected to fail.
