# A row that ADD COLUMN had enlarged could not be updated or deleted

Found by the independent tester of commit, a model.

- **Symptom.** UPDATE, DELETE and TRUNCATE of a row past 4 MiB gave 54000.
- **Cause.** The limit applied to retractions too.
- **Fix.** It applies to new rows, and only if they are larger than the row that they replace.
- **Cost.** None known.
- **Test.** `TransactionScenarioTest.rowThatAddedColumnHasEnlargedCanBeUpdatedAndDeleted`.
- **Open.** A restore inserts such a row as a new one, and fails. `KnownRestoreIssuesTest.restoresARowThatAnAddedColumnHasEnlarged` is expected to fail.
