# K785: a join that a table scan drives caught up on every change of the joined table

**Status:** fixed. It is the rest of [K550](bug-k550-batch-catches-up-on-unrelated-rows.md).

**Found by** the developer who fixed that bug, a model, by reading the code. 

**Cause.** `ParallelJoinNode` restarts a large write on several threads if both sides of its join have an index, none of which keeps its keys. The join then resumed on all rows of its right input. So did a serial join past its limit on keys, if that input was an aggregate or another join, and a query with a join once one of its rows had changed.

**Fix.** `Operator.resumeByKeys` resumes an operator on no rows, and returns a `KeyTracker` that adds some. Every join reports the keys that it reads to the tracker of its right input, on whichever thread and in whichever execution it runs. This replaces the look-ups through a live scan, which served only a plain scan on one thread.

- An operator that does not implement it, such as a view, resumes on all rows, so an omission costs only speed.
- A serial join hands its earlier keys over. If its input has joins, it looks those keys up once more, because only that tells which keys the inner joins read.
- A query that starts from keys is loaded again at its old timestamp, instead of being resumed.
- The first attempt of a parallel join now also ends after many scanned rows. One that yields few rows, such as an anti join, had stayed on one thread.

**A second cause, in the planner.** An `UPDATE ... FROM staging` of 20,000 of 60,000 rows still caught up on all 5,000 unrelated insertions, because its plan scanned the target and loaded the staging table.
Estimates are rounded to powers of 4, and the look-ups of a join cost at most a scan of their table. Both orders therefore often had the same cost, and the smaller or the first table won.

`CostModel` now charges a write 1 more for each row that a full scan selects, and 32 more if the table is its target. The charge belongs to the scan and not to the join order, so it also applies
where the target would be loaded whole for lack of an index. A factor of 16 still scanned the target of a staging table with a primary key and four times its rows. A target is now scanned only if it is far smaller than an indexed table that it joins.

**Rejected.** Narrowing the resumed scans by whatever was read of their tables is unsafe. A view advances from changes of tables that its load never read, and a look-up can join in another order than the resumed plan, which then misses two rows that arrive together. Keying the trackers by scan misses the scans that only a snapshot uses.

A resumed inner join must not cache its left rows by threshold: a look-up also returns rows of untracked keys, which would go stale.

**Cost.** Each tracked key is encoded twice. A scan that joins a table of 2,000 to 260,000 distinct keys looks up the first million of its rows, where it used to read that table once.

**Tests.** On one node, an `INSERT ... SELECT` of 20,000 joined rows caught up on 5,000 unrelated insertions before, and on none after. `StagingJoinTest` and `StatisticsTest.writeLooksItsTargetUpUnlessTheJoinedTableIsFarLarger` fail without the charge. `CatchUpWorkTest` counts the work, and `DataflowPropertyTest` compares with an evaluation from scratch, with limits of 0 to 3 keys. The planted bugs are `keys-*.patch`.
