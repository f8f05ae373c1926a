# A DELETE whose cutoff is a max() of its table does not commit beside writers

**Found by** the independent tester of overload, a model.

**How it showed.** Beside 60 writers, a DELETE of 300,000 rows older than `max(created_at)` minus an interval ran until its timeout. So did one that
joins rows which the writers update.

**Cause.** Each catch-up sees a new maximum, so the join retracts and emits all of its rows again. That takes longer than the 500 ms of a reservation
(`ReservationPolicy`), and every attempt gets a mismatch.

**Fix.** `JoinThresholds` finds the comparisons through which a changed row affects the join's condition and consumers. A replaced row is joined
only with the rows between its old and new thresholds, which `OperandIndex` keeps sorted in a spillable store. This covers either input of an inner
join and the right input of the other kinds, in writes only.

**What remained.** A sweep that stores the changing value, passes it to a function of both rows other than a subtraction, or compares it only above
a further join, still joins all matches again. Only a reservation of several seconds, in effect a table lock, would commit it. It now gets 40001
after 12 consecutive catch-ups of over 500 ms. An independent tester, a model, noted that this limit also
failed sweeps that converge slowly, so the count restarts whenever they have become 10% shorter.

**Cost.** The first change of a join key reads and sorts its matches once. Nine sweeps of 300,000 rows beside 60 writers, with three nodes on four
cores of a shared machine, took 2.4 to 13.5 s and one reservation each, which deferred 40 to 61 commits. A sampled writer's longest statement
took 46 to 220 ms in eight runs, and 827 ms in one.

**Test.** `JoinCatchUpCostTest`, `DataflowPropertyTest.joinsWithChangingThresholdsEqualRecomputation`, `ReservationPolicyTest` and
`ContendedWriteProgressTest.deleteWithMovingCutoffCommitsBesideWriters`.

## Second fix: leases of the joined rows

No catch-up can be cheap for a sweep that stores the changing value, because every one of its changes changes. A join now reports the input whose
changes it has multiplied (`FanOutMeter`). If that catch-up was too slow for a reservation, `JoinedRowLease` lists the primary keys of the rows
below that input that were updated since, and `RowLeases` answers their writers with a mismatch until the sweep commits. The commit is validated as
before, so no result depends on a lease.

**Rejected.** A longer reservation would cover the swept table too. Queueing the writers in the sequencer would exceed the timeout of their calls, and delay their cancellation.

**Cost.** The writers of the leased rows wait for one slow catch-up, and keep their gateway's slots meanwhile.

**Test.** `RowLeasesTest`, `JoinedRowLeaseTest` and `ContendedWriteProgressTest.sweepOfUpdatedJoinedRowsCommitsBesideWriters`.
