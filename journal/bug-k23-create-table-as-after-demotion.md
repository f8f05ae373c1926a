# CREATE TABLE AS committed after its user's demotion

Found by the independent tester of clients, a model.

- **Symptom.** The table and its rows committed seconds after ALTER USER ... READ ONLY was acknowledged.
- **Cause.** `DdlExecutor` checked the role only in the first step, which adds an empty hidden table. ADD UNIQUE had the same gap.
- **Fix.** Every attempt of every step except the undo checks the role under the catalog that it replaces. The undo also runs when that check ends a dropped user's session.
- **Cost.** None.
- **Test.** `RevokedAccessTest.commitsNoCreateTableAsAfterTheRevocation`.
