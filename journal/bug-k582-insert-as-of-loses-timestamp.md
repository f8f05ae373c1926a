# K582: `INSERT ... AS OF` loses its timestamp before COMMIT

**Open.** No fix has been tried.

**Found by** the independent tester of backups and upgrades, a model.

**Symptom.** COMMIT gets 72000 if the timestamp has left the history retention meanwhile, and a concurrent write makes the statement catch up.

**Suspected cause,** from reading the code. `PastRows` holds the history only until its cursor is closed, but the commit evaluates the statement again.

**Expected failure.** `KnownTransactionIssuesTest.insertAsOfKeepsItsTimestampUntilCommit`.
