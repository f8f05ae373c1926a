# K582: `INSERT ... AS OF` lost its timestamp before COMMIT

**Found by** the independent tester of backups and upgrades, a model.

**Symptom.** COMMIT got 72000 if the timestamp had left the history retention meanwhile, and a concurrent write made the statement catch up.

**Cause.** `PastRows` held the history only until its cursor was closed, but the commit evaluates the statement again.

**Fix.** The transaction holds the earliest such timestamp until it ends, also with autocommit. It does so only after a read at that timestamp has succeeded, so that a statement that got 72000 in a savepoint holds nothing.

**Cost.** An open transaction can retain up to one history retention more than its snapshot does.

**Test.** `HistoryRetentionTest.insertAsOfKeepsItsTimestampUntilItsTransactionEnds`, which failed before the fix and replaces an expected failure.
