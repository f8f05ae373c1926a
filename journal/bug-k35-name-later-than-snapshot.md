# A snapshot read a table whose name came later

Found by the independent testers of leads and recovery, which are models.

- **Symptom.** A table that was created, renamed into use or restored after a snapshot read as empty or half loaded.
- **Cause.** `RetiredNames` recorded only names that lost a meaning.
- **Fix.** It also records the names of new tables, and the new names of renames. A new view inherits the timestamps of the names in its definition, so one over older tables stays readable. An added column is not recorded, because older rows have its default.
- **Cost.** Such reads get 40001, or 72000 with AS OF.
- **Test.** `TransactionScenarioTest.snapshotCannotReadNameThatCameLater`.
