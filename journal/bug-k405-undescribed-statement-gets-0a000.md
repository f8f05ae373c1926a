# K405: an undescribed statement got 0A000 beside DDL

**Found by** the independent tester who checks a record of clients' requests, a model. 0.3.0 has it too, and the fix of K166 left it.

**Symptom.** `SELECT *` as Parse, Bind, Execute and Sync, without Describe, got 0A000 in 18 of 740 executions beside ADD COLUMN and DROP COLUMN.

**Cause.** The portal pinned its columns when it started, although the client knew none, and DDL could commit before its snapshot.

**Fix.** The first portal of a statement pins its columns when it sends its result. Later ones pin them at their start, as before ([K407](bug-k407-columns-change-inside-a-transaction.md)).
The tester of this fix, a model, found that a portal with a format code for each column then got 08P01. It gets 0A000, as it did before.

**Cost.** None. The first execution saves a call to the leader.

**Test.** `ConcurrentDefinitionTest.firstUndescribedExecutionReturnsTheLatestColumns` and `portalWithAFormatForEachColumnReportsAChangedResultType`.
