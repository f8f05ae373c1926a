# K95: unrelated DDL starves the COMMIT of a large transaction

**Found by** the independent tester of the fixes to transactions, a model.

**Symptom.** COMMIT did not end in 40 s beside one writer and DDL on another table, and took 2.4 s without the DDL. 0.3.0 has it too.

**Cause.** From reading: a `CatalogMismatch` in `CommitRound.attemptCommit` neither counts nor reserves, as in K60. Each catch-up also resolves all keys and counts all rows again.

**Open.** No fix has been attempted.

**Test.** An expected failure in `KnownExpressionIssuesTest`.
