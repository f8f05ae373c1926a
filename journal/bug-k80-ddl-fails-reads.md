# ADD COLUMN and DROP INDEX failed concurrent reads

Found by the independent testers of history, views and leads, which are models.

- **Symptom.** A cursor over a join got XX000 after ADD COLUMN, and reads of a view got 42P01 while its index was dropped.
- **Cause.** A cursor took the width of its rows from the transaction's latest catalog. Only writes handled a hidden table that the workers had dropped.
- **Fix.** A cursor keeps the catalog of its plan. `ReplanningCursor` starts a query over if DDL fails it before its first row, and gives 40001 afterwards. Still open: a cursor that is in the middle of a dropped index gets 40001, because workers drop its keyspace at once.
- **Cost.** One call to the leader when a query fails with 42P01 or 40001.
- **Test.** `OpenCursorTest.joinKeepsItsColumnsAfterAddColumn` and `TransactionScenarioTest.queryStartsOverIfTheIndexOfItsViewIsDropped`. `DroppedIndexTest` shows what is open.
  `KnownTransactionIssuesTest.readOnlyCursorOutlivesItsIndex` is expected to fail.
