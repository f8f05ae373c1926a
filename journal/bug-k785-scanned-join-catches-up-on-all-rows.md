# K785: a join that a table scan drives caught up on every change of the joined table

It was the rest of [K550](bug-k550-batch-catches-up-on-unrelated-rows.md).

**Found by** the developer who fixed that bug, a model, by reading the code. An `UPDATE ... FROM staging` of 20,000 rows caught up on all 5,000 unrelated insertions.

**Cause.** `ParallelJoinNode` restarts a large write on several threads, none of which keeps its keys. The join then resumed on all rows of its right input. So did a serial join past its limit on keys, if that input was an aggregate or another join, and a query with a join once one of its rows had changed.

**Fix.** `Operator.resumeByKeys` resumes an operator on no rows, and returns a `KeyTracker` that adds some. Every join reports the keys that it reads to the tracker of its right input, on whichever thread and in whichever execution it runs. This replaces the look-ups through a live scan, which served only a plain scan on one thread.

- An operator that does not implement it, such as a view, resumes on all rows, so an omission costs only speed.
- A serial join hands its earlier keys over. If its input has joins, it looks those keys up once more, because only that tells which keys the inner joins read.
- A query that starts from keys is loaded again at its old timestamp, instead of being resumed.
- The first attempt of a parallel join now also ends after many scanned rows. One that yields few rows, such as an anti join, had stayed on one thread.

**Rejected.** Narrowing the resumed scans by whatever was read of their tables is unsafe. A view advances from changes of tables that its load never read, and a look-up can join in another order than the resumed plan, which then misses two rows that arrive together. Keying the trackers by scan misses the scans that only a snapshot uses.

A resumed inner join must not cache its left rows by threshold: a look-up also returns rows of untracked keys, which would go stale.

**Cost.** Each tracked key is encoded twice. A scan that joins a table of 2,000 to 260,000 distinct keys looks up the first million of its rows, where it used to read that table once.

**Tests.** `CatchUpWorkTest` counts the work, and `DataflowPropertyTest` compares with an evaluation from scratch, with limits of 0 to 3 keys. The planted bugs are `keys-*.patch`.
