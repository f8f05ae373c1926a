# COMMIT did not validate what only DDL changes

Found by the independent testers of transactions, history and leads, which are models.

- **Symptom.** COMMIT succeeded after a view of constants was replaced, after the constraint behind a received error was dropped, or after a table was swapped following the rollback of a very large write.
- **Cause.** Only the plans of retained statements were compared with a later catalog.
- **Fix.** `CatalogDependencies` keeps the plans and planning errors of all other answered statements, including those that fail in Parse, and passes to a replacement workspace. A query that names a view is validated even if it reads no table.
- **Cost.** Such a query takes the snapshot. After 64 distinct failures, or a plan that there is no memory to retain, any DDL fails the commit with 40001.
- **Test.** `TransactionScenarioTest.commitValidatesWhatOnlyTheCatalogDecides` and `plansSurviveTheRollbackOfOversizedWrite`, and `SnapshotAcrossDdlTest.commitValidatesResultsThatOnlyDdlChanges`.
