# K847: after a REVOKE, a resubmission hides its commit

**Open.** No fix has been tried. It is a remainder of K531 and K532.

**Found by** the independent tester of the fixes of request ids, a model.

**Symptom.** A request commits, and its user loses UPDATE. The resubmission gets 42501, which tells the client that nothing was written. If the user has no writable table left, the request's query also sees its own commit.

**Suspected cause,** from reading the code. The write is authorized before its id is looked up. `OpenTransaction.lookUpForQuery` skips the look-up unless `mayUseRequestIds` holds.

**Suggested fix.** Look the id up first. The outcome identifies its submitter, so it can be disclosed to that user without a current privilege.

**Expected failure.** `KnownRequestIssuesTest.resubmissionAfterRevokeReportsTheCommit`.
