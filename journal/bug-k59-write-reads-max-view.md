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

## Many groups

**Found by** a developer, a model, while measuring the cost of the fixes. After the first fix, `settle_with_max` of the `dispatch` workload still ran at 213 to 325 commits/s with 512 sessions.
The tester's script has three accounts, and the workload has thousands.

**Cause.** With an index on the group and the id, the read of a maximum is a range of that index. The tail finds changes by equality only, so the fold scanned all changes of the table since
its snapshot. The cache helped only the few busy groups.

**Fix.** The search uses the equality of the read's hint, and the range filters its result. Keys cannot be decoded, so the tail cannot derive that equality from the range.
With three nodes on 32 cores, alternately, 0.3.0 ran at 210, 153 and 750 commits/s, and the fix at 6,739, 5,901 and 4,827.

**Cost.** Such reads take one of the tail's 16 indexes. `claim_task` ran at 7,729, 10,277 and 10,659 commits/s on 0.3.0, and at 10,095, 10,060 and 9,082 with the fix.

**Test.** `GroupMaximumFoldTest`, in which four of five writes needed a second attempt without the fix.
