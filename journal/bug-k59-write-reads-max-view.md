# Writes that read a max() view lose their throughput under ingest

**Found by** the independent tester of overload, a model.

**How it showed.** With 510 sessions, an INSERT ... SELECT that reads one group of a view with `max(id)` fell below 10 commits per second, in 4 of 6
runs on four idle cores.

**Cause.** The read of the maximum is an open range, so the fold of a request that has waited in `FoldQueue` exceeds its budget. Its reservation
defers the other requests of the group, which then exceed their budgets too, and reservations of ranges get only 5% of the time.

**Fix.** A fold's cost grew with its wait, for sums as well as for maxima. `ReducedReadCache` keeps the current result of such reads, and trims an
ordered prefix to the length of its hint, so the sequencer applies each change once for all requests.

**Cost.** Up to 4 MB on the sequencer. Reducing those changes now counts toward the scan's budget instead of the smaller one for evaluation.
In one run on a busy machine, the statement reached 767 commits/s without a reservation, and its counterpart with `count(*)` 575. In an earlier run without the fix,
they reached 33 and 2,051.

**Test.** `CommitScenarioTest.writesThatReadAnAggregateAreFoldedAfterManyInserts` and `ContendedWriteProgressTest.writesThatReadMaximumViewKeepTheirThroughput`.
