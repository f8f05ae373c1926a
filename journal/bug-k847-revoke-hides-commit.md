# K847: after a REVOKE, a resubmission hid its commit

**Found by** the independent tester of the fixes of request ids, a model. It was a remainder of K531 and K532.

**Symptom.** A request committed, and its user lost UPDATE. The resubmission got 42501, which says that nothing was written. If the user had no writable table left, the request's query also saw its own commit.

**Cause.** A statement was authorized before its id was looked up, and only a user who may write some table could look an id up.

**Fix.** A user may always learn the outcome that lists it as a submitter. A denied write whose digest is in the outcome goes on to its recorded row count; it has no plan, so RETURNING gets TM001 and discloses no row. Any other denied statement of such a request gets TM001.

**Wrong guess.** The first version let every denied write go on. One that had also been denied in the first submission, inside a savepoint, would then have got TM002.

**Cost.** One read by key after a denial under an id, and for each query under an id of a user who may write no table. Outcomes from below cluster version 0.6 list no users, so for those such a user still gets 42501.

**Test.** `RequestOwnerTest.resubmissionAfterRevokeReportsTheCommit`. `PrivilegeTest.storedResultNeedsThePrivilegeAgainAndOutcomesNeedAnyWrite` expected the 42501; it now expects TM001, and still no row.
