# Writes that read a max() view lose their throughput under ingest

**Found by** the independent tester of overload, a model.

**How it showed.** With 510 sessions, an INSERT ... SELECT that reads one group of a view with `max(id)` fell below 10 commits per second, in 4 of 6
runs on four idle cores.

**Cause.** The read of the maximum is an open range, so the fold of a request that has waited in `FoldQueue` exceeds its budget. Its reservation
defers the other requests of the group, which then exceed their budgets too, and reservations of ranges get only 5% of the time.

**Fix.** A fold's cost grew with its wait, for sums as well as for maxima. `ReducedReadCache` keeps the current result of such reads, and trims an
ordered prefix to the length of its hint, so the sequencer applies each change once for all requests.

**Cost.** Up to 4 MB on the sequencer. Reducing those changes now counts toward the scan's budget instead of the smaller one for evaluation.
With three nodes on four cores of a shared machine, in three runs each, the statement went from 61 to 263 commits/s to 2,305 to 2,579,
without a reservation. Its counterpart with `count(*)` ran at 1,156 to 1,788 before and 1,627 to 2,694 after, so an earlier single
measurement of a fall from 2,051 to 575 did not repeat.

**Failed attempt.** The first version cached no hint that held over 256 rows. But a hint may hold more rows than its limit, as it does with
many partitions or a simulated worker. The bound now applies to the limit.

**Test.** `CommitScenarioTest.writesThatReadAnAggregateAreFoldedAfterManyInserts`, and `ContendedWriteProgressTest.writesThatReadMaximumViewCommitInOneAttempt`,
in which all 512 sessions got a mismatch before the fix.
