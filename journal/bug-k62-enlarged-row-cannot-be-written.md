# A row that ADD COLUMN had enlarged could not be updated or deleted

Found by the independent tester of commit, a model.

- **Symptom.** UPDATE, DELETE and TRUNCATE of a row past 4 MiB gave 54000.
- **Cause.** The limit applied to retractions too.
- **Fix.** It applies to new rows, and only if they are larger than the row that they replace.
- **Cost.** None known.
- **Test.** `TransactionScenarioTest.rowThatAddedColumnHasEnlargedCanBeUpdatedAndDeleted`.
- **Restore.** It inserted such a row as a new one, and failed. Its tables now have the kind `RESTORING`, which clients cannot name and to which the limit does not apply. See `RestoreTest.restoresAnEnlargedRowAndARowThatFailsAView`.
