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

**Failed attempt.** Commit b4b1953b let such a sweep lease the joined rows that others had updated, by primary key, until it committed. Three sweeps of
300,000 rows then committed beside 60 writers in 3.7 to 32 s, and those writers waited for 1.3 to 3.5 s. It was reverted, because an independent tester, a model, showed that:

- 1,300 waiting writers held all of their gateway's 1,024 permits, and delayed the writes of an unrelated table by up to 10.9 s.
- A sweep whose joined aggregate inserts change too delayed point updates by up to 11.7 s, and still did not commit.
- CREATE TABLE AS with a join delayed writers by up to 9.3 s.

## Second fix: leases after a trial

No catch-up can be cheap for a sweep that stores the changing value, because every one of its changes changes. So the leases are back, with these differences:

- A writer releases its permit while it waits, and does not retry. One task per gateway and lease polls for its end (`LeaseWatcher`).
- `JoinedRowLease` first only collects keys, and leases them once they would have held back the changes of a later catch-up. Inserts never pass that test.
- DDL and the system's own writes take no lease.
- `FanOutMeter` counts the pairs that retractions cause, instead of the output. A condition that rejects nearly all pairs costs as much.

The commit is validated as before, so no result depends on a lease.

**Cost.** With three nodes on four cores and 60 writers, eight shapes of 300,000 rows committed in 4.8 to 18 s, and the writers of the leased rows waited for
1.1 to 3.6 s. For 3 million rows it was 70 s and 14 s. In the tester's three cases, on one node, the writes of an unrelated table took up to 0.28 s beside 1,300 waiting
writers, which waited for up to 7 s, and the other two delayed writers by 0.5 s, as without leases. A paused or killed holder delayed them by under 2 s more.

**Self joins.** The independent tester of this fix, a model, showed that the candidates were all changed rows of a joined table, including those that only the
sweep's own scan read. Updates of random swept rows thus prevented the lease, and other busy rows were leased in vain. `FanOutMeter` now counts per join key, and selects
the candidates by those keys and by the filters of the input's scans. A lease also needs three quarters of the matches to be of keys that had a fan-out before.

**What remains.** A sweep still gets 40001 if inserts, or updates of ever new rows, keep changing an aggregate that it stores. Holding those back would be a table lock.
So does CREATE TABLE AS, and a sweep whose catch-up takes over 30 s. An insert that is rarer than the catch-ups can still make a lease useless, at most twice.

**Test.** `JoinedRowLeaseTest`, `RowLeasesTest`, `WorkAccountTest` and `ContendedWriteProgressTest.sweepOfUpdatedJoinedRowsCommitsBesideWriters`.
Its `sweepThatStoresAMaximumCommitsBesideInserts` shows what remains, and is expected to fail.

## Third fix: the starved sweep of the history checker

On saturated cores, the checker's sweeps that join a `max()` view got no answer in three attempts. Three nodes and the checker on four cores reproduce it within 150 s, in two of two runs.
A point write takes 300 ms there.

**Wrong guess.** We suspected the limit of 5%, and planned to charge a reservation only from its first deferred commit. A trace of the attempts showed instead that their catch-ups took
0.5 to 2.9 s for a few updates, so that the sweep asked for no reservation, or outlasted it.

**Cause.** The join reads the view's stored aggregate for batches of about 1,650 keys. The working set counts such a read as one key, so it carried all 20,000, and each catch-up asked the workers for
the changes of 13 key lists, on their bulk queue. That took six sevenths of its time, although no request of a large transaction carries these rows.

**Fix.** A large transaction moves these reads to its read set before it catches up.

| | Before | After |
|---|---|---|
| Beside 200 writes/s: a catch-up before the first attempt; the reservation | 87 to 242 ms; 46 to 98 ms | 19 to 54 ms; 19 ms (one sample) |
| The checker for 150 s: sweeps; their median; the verdict | 28 and 25; 1.6 s; `starvation` | 67; 2.0 s; verified |

The machine's load varied between these runs: point writes were twice as many in the last. **Single attempts still reach the checker's timeout of 20 s.** A catch-up needs about four round trips in a row, which
take 0.1 to 1.4 s on such cores, and a reservation that times out uses up 10 s of its tables' share. Only a longer reservation would help, and it would double the bound on every commit's wait.

**Test.** `AggregateCatchUpTest`. `LiveTransactionPropertyTest` compares the results, with limits that remove every such read.

## Fourth attempt: a lease of the aggregate's read

[The patch](k58-lease-of-reads.patch) lets a lease hold a read instead of keys, so that it also defers the insertions that would change the maximum. The sweep takes it after one catch-up with a fan-out.
`UPDATE events SET created_at = (SELECT max(created_at) FROM events)` ran beside eight sessions that insert every 10 ms, on three nodes that shared four overloaded cores:

| Rows | Without the patch | With it | The longest insert: without; with |
|---|---|---|---|
| 30,000 | 4.6 s | 3.0 s | 0.3 s; 0.7 s |
| 300,000 | 40001 after 33 s | 8.7, 8.7, 7.0 s | 0.5 s; 3.3, 3.4, 2.8 s |
| 1,000,000 | Not run | 29 s | 10.2 s |

**It was not kept.** The read is narrow, but every new row has the greatest time, so the lease stops all insertions for 10 µs for each swept row. That is a table lock, of about 50 s for 5 million rows.

Each insertion changes every row of the sweep, and a reader may see it before the sweep commits, so the sweep cannot be ordered before it. Some work for each row must therefore follow the last insertion. It can only be moved:

| Who does it | Who waits | Verdict |
|---|---|---|
| The gateway, under a lease | The table's writers | Measured above |
| Replicas, when they apply a commit that carries the value | All reads of those workers | Not built; it is worse |
| Each later read and merge, from a placeholder in the staged rows | Nobody | Not built. It is the only fix without a lock. It needs a new kind of layer, which history, checkpoints, backups and the change feed must all resolve. It cannot work if the column has an index, a constraint or a view |

Until then, read the value first and pass it as a parameter.

## Fifth fix: rows that do not use the value

We ran 23 writes of 200,000 rows that join a maximum, beside an insertion every 10 ms, on one node with a timeout of 8 s. Comparisons above further joins, `date_trunc` of the value, upserts and MERGE all committed in 1 to 3.5 s.
Five timed out. In four of them, few rows or none depend on the value:

| Form | The rows that a catch-up now joins | Seconds |
|---|---|---|
| `coalesce(seen, max)` | Those whose earlier operands are NULL | 0.8 |
| `CASE WHEN id % 10000 = 0 THEN max ELSE at END` | Those for which the leading conditions select a branch with the value | 0.7 |
| `least(seen, max)`, and `greatest` | Those beyond the lesser version, and those with NULL | 1.3 |
| `extract(epoch FROM max - at) > 3600` | Those between the two cutoffs | 0.9 |

`JoinThresholds` treats each as a threshold, so no lease is involved. These have their own four operands, because they would otherwise displace a comparison that had one before.

**Cost.** If nearly all rows select the branch, the first catch-up sorts them in vain.

**Tests.** Eleven new plans of `JoinCatchUpCostTest` fail without it. `DataflowPropertyTest.joinsWithChangingBranchesEqualRecomputation` compares the results.

**The fifth form remains:** every row stores the value. Keeping it symbolic until the commit moves the work of a whole UPDATE to the apply threads. Even with a constant, 2.5 million rows with two indexes take 2 s on 32 cores,
and no read of those workers could advance meanwhile. We did not build it. CREATE TABLE AS takes no lease, because DDL must delay no write.

## Open: changes of unread columns prevent the lease (K1190)

An independent tester, a model, joined 200,000 rows with a sum of tariffs, of which one kept changing. The write got 40001 after 35 s while another session updated a column that it does not read, in ever different tariffs. Release 0.5.0 does the same.
`JoinedRowLease` takes every changed row of the table for a cause of the fan-out, and new keys of an aggregated table rule a lease out. A fix must ignore the changes that leave the columns of the join input equal, which `FanOut` does not report. None was tried.
`JoinedRowLeaseTest.sweepOfAnAggregateCommitsBesideUpdatesOfUnreadColumns` is expected to fail.
