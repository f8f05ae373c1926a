# K785: a join that a table scan drives catches up on every change of the joined table

**Status:** open. It is the rest of [K550](bug-k550-batch-catches-up-on-unrelated-rows.md).

**Found by** the developer who fixed that bug, a model, by reading the code.

**Cause.** `ParallelJoinNode` restarts a large write on several threads, none of which keeps its keys. The join then resumes on all rows of its right input.

**Fix to try.** Let the threads add their look-up keys to a `KeySummary` of the resumed scan. Narrowing the resumed reads by whatever the threads have read would be simpler, but is unsafe: a view is loaded from its stored rows and advances from the changes of its tables, which they never read. Neither was built.

**Expected failure.** `KnownCatchUpIssuesTest.joinOfAScannedTableCatchesUpOnlyOnItsKeys`.
