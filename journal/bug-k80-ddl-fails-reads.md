# ADD COLUMN and DROP INDEX failed concurrent reads

Found by the independent testers of history, views and leads, which are models.

- **Symptom.** A cursor over a join got XX000 after ADD COLUMN, and reads of a view got 42P01 while its index was dropped.
- **Cause.** A cursor took the width of its rows from the transaction's latest catalog. Only writes handled a hidden table that the workers had dropped.
- **Fix.** A cursor keeps the catalog of its plan. `ReplanningCursor` starts a query over if DDL fails it before its first row, and gives 40001 afterwards. A page token of an index names its columns, so a replica that has dropped the index scans the table for the rows after that position (`IndexRemainder`). Keeping the keyspace until no snapshot needs it would have changed the stored format.
- **Limits.** A large write that workers evaluate on the index still gets 40001, as after any DDL that changes its plan. Workers drop the hidden table behind the index of a view at once, but cursors of 100,000 and 400,000 rows over such an index completed.
- **Cost.** One call to the leader when a query fails with 42P01 or 40001, and one scan of the table for a read that loses its index.
- **Test.** `OpenCursorTest.joinKeepsItsColumnsAfterAddColumn` and `TransactionScenarioTest.queryStartsOverIfTheIndexOfItsViewIsDropped`. `DroppedIndexTest` and `ReplicaModelTest` check the scan of the table.
