# A commit request named a dropped table

Found by the independent tester of commit, a model.

- **Symptom.** COMMIT stopped two leaders in a row if a statement that had timed out had read a table that was dropped since.
- **Cause.** The removed statement left its reads in the commit request.
- **Fix.** On the gateway, as for [rows kept across ADD COLUMN](bug-k10-row-kept-across-add-column.md): no request names a table that its catalog lacks.
- **Cost.** None known.
- **Test.** `TransactionScenarioTest.cancelledReadOfDroppedTableDoesNotReachTheSequencer`.
