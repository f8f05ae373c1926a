# K112: writes that read many changing maxima collapse (partly open)

**Found by** the independent tester of the fixes, a model. 0.3.0 has it too.

**Symptom.** 200 sessions inserted from all three groups of a view with four or seven `max()` columns, while 20 writers set those columns to random
values. A quarter to 40% of the statements exceeded their timeout of 10 s.

**Cause.** The read of a view computes every `max()`, also those that it does not select, and carries three rows for each group. A fold fails
if the writers have lowered all three, for any of the 12 or 21 maxima. `ReducedReadCache` also drops an entry as soon as it loses one row, so
the cost of a fold grows with its wait, as in [K59](bug-k59-write-reads-max-view.md). With two and four columns, every failed fold ended with
`TooLargeException`, and none with an exhausted budget.

During a collapse, 213 of 220 statements were waiting for the sequencer. Each failed fold made the requests behind it older, so they failed too,
and each retry carried more reads than the last ([K340](bug-k340-retries-keep-obsolete-reads.md)).

**Fix.** A retry sends a longer prefix for each maximum. `QueueHeadCache` keeps those current, as for a queue, and requests with a conflict are folded from them
at any age. With three nodes on four busy cores, 200 sessions and a timeout of 30 s, one run each:

| | Commits | Errors | Mismatches | Longest |
|---|---|---|---|---|
| Before | 293 | 179 | 1,061 | Timeout |
| After | 935 | 0 | 11 | 6.1 s |

**Cost.** Two reads per maximum on the 1st, 2nd, 4th, 8th and so on retry, also for a statement that can never be folded.

**Failed attempts.**

- Two variants kept up to four times the rows of a hint in `ReducedReadCache`, also after retractions. With four columns and 30 s, they gave
  6,722 commits without a timeout and 955 with 142, against 918 with 280 before. The first did not help with seven columns.
- The refills alone were first rejected, because the system test still failed. It starts 200 statements of 42 reads each on a cold JVM. A copy of that load took
  15 s there with only 90 mismatches, and 2.6 s in the next run. That version also let an old refill replace a current one.
- K340's fix alone left 94 and 178 errors in two runs.
- A limit on each gateway's concurrent retries, with and without a mismatch for old requests in the fold queue, left waits of 18 to 30 s. A likely reason is that first attempts
  from other gateways kept the cores and the fold queue busy.

**Open.** Writes that cannot be folded still queue for the 5% of the time that reservations of ranges get. With 56 maxima, or with `format`, 100 sessions
waited for about 30 s. The former probably exceed the budget for evaluation, and timed out more often than before (60 against 39, one run).
Since such statements [share a reservation](reservations.md), 200 sessions with `format` wait for up to 10 s
instead of 15 s. Those with 57 maxima still time out.

**Test.** `SeveralMaximaFoldTest`. `ContendedWriteProgressTest.writesThatReadViewWithManyMaximaCommitBesideWriters` may still fail.

## Unused maxima

The planner already removed an unused left join of a primary key. It now also removes one of the first row of each group, which is how a view reads each `min()` and `max()`. A statement
thus reads, carries and conflicts on only the maxima that it uses. The system test used one of its seven, so it now uses all of them, and still shows what is open.
`SeveralMaximaFoldTest.writeReadsOnlyTheMaximaOfAViewThatItUses` needs two attempts without this change.

## A queue for such writes

Measured again on three nodes with four busy cores, 150 writers and 200 sessions that insert twice. The statements that read a sum through `format` now took 3.2 s at most, with 53 reservations for 400 commits.
Those with 21 maxima were nearly all folded, with 38 mismatches in 400 commits, and took up to 13 s on a cold JVM and 5 s afterwards. Their time goes to the 44 sequential reads of each evaluation, and not to waits for reservations.

**Failed attempt.** [The queue of large writes](large-write-queue.md) also took plans with four or more reads of first rows, so that their snapshots would be young and the gateway's caches would answer more.
With 21 maxima the longest statements took 15, 6.5 and 4.3 s in three rounds, which is no change. With 57 maxima of one group none of 200 committed in 15 s, against 16 and 9 without the queue, on a busier machine.
With 20 writers, those made about 250 reads for each attempt, and 95 of 110 attempts were mismatches.

A fix must read a small group once for all its maxima. Each write of a row changes all of them, so three rows for each maximum are soon used up.

## Small groups are read once

For a write, `ExtremeMerger` turns four or more look-ups of a view back into one aggregate if a typical group has under about 500 rows. The sequencer can apply any change to that read.
One node on five cores of a busy machine, 150 writers and 200 sessions that insert twice, in three rounds from a cold start:

| Longest statement, s; mismatches | Before | After |
|---|---|---|
| 21 maxima | 4.6, 0.8, 0.5; 10 | 1.0, 0.3, 0.2; 0 |
| 57 maxima | 2.8, 1.3, 3.2; 44 | 1.1, 0.3, 0.3; 0 |

**Cost.** Such a write needs an estimate, and reads the whole of a group that is far larger than the typical one.

**Tests.** `ContendedWriteProgressTest.writesThatReadViewWithManyMaximaCommitBesideWriters` must now pass, and `writeReadsTheSameExtremesAsAQuery` compares both plans.

**Open.** Large groups still take two sequential reads for each maximum: `SeveralMaximaFoldTest.readsOfLargeGroupsDoNotGrowWithTheirMaxima` is expected to fail. Writes that cannot be folded still share the reservations of a range.
