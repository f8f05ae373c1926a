# K930: a claim below its LIMIT allowed write skew

**Found by** the independent tester of the fix of K536, a model. No release had it.

**Symptom.** A consumer claimed all jobs and closed their batch, while a producer added a job because the batch was open. Both committed. Two blocks that had each claimed a job could also both find no open dock, and both open one.

**Cause.** Once a transaction had claimed any row, `Claims` validated the absence of further rows only if it inserted into the claimed table. Any write can depend on that absence.

**Fix.** A transaction that writes validates every claim below its LIMIT. One that writes nothing still commits (K581).

**Rejected unbuilt.** Exempting a transaction that writes only its locked rows. A producer can read such a row, as in "add a job while job 1 exists", and the two then form a cycle.

**Cost.** More of K536 stays open: a consumer that does not fill its LIMIT gets 40001 if a job arrives before its COMMIT, as in 0.5.0. It also reads its candidates twice more at the commit.

**Tests.** `ClaimSerializabilityTest.consumerCannotCloseABatchThatHasReceivedAJob` and `onlyOneOfTwoConsumersActsOnAnEmptyClaim`. Three rows of `LockingClauseTest.commitValidatesOnlyTheRowsThatAClaimHasReturned` and one of `pollFindsAJobAfterAnEmptyClaim` expected the commit, and now expect 40001.
