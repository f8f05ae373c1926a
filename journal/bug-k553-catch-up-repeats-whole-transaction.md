# K553: each catch-up repeats work for the whole transaction

**Open.** No fix has been tried.

**Found by** the independent testers of constraints and of bulk writes, both models.

**Symptom.** Beside a few single-row writers, these never commit: 100,000 rows under a deferred foreign key, 30,000 single-row DELETEs with a cascade, and a load of 250 tables.

**Suspected cause,** from reading the code. `DeferredChecks` reads every parent again in each pass. `LiveTransaction.advancePartially` makes one synchronous read of changes for each statement with a cascade or a join. `Stage.validateChanges` asks all partitions about every table, changed or not.

**Expected failure.** `KnownScaleIssuesTest.catchUpOnOneRowReadsNoChangesForEachStatement` counts the requests of one COMMIT. With 500 statements they were 2,000 to 3,000, against 30 for the same rows in five statements. The other two causes have no test: the rows that a deferred check reads varied too much without any conflict.
