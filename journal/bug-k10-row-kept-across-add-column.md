# A prefetched row kept its width across ADD COLUMN

Found by the independent testers of commit and transactions, which are models.

- **Symptom.** A row read for a skipped statement showed NULL for an added column, and deleting it stopped all nodes.
- **Cause.** `Workspace.adoptCatalog` validated only the plans of the remaining statements, not the reads that removed ones had left.
- **Fix.** Adopting a catalog forgets the reads of tables that are dropped or have other columns; no remaining plan can have made them. Staged updates and streamed reads of such a table cannot be forgotten, and give 40001.
- **Cost.** That 40001.
- **Test.** `TransactionScenarioTest.rowOfSkippedStatementGetsAddedColumn`, and `SavepointSimulationTest` with DDL.
