# K843: a query in its own transaction reads the wrong state under a committed id

**Open.** No fix has been tried. It is a remainder of K531 and K841.

**Found by** the independent tester of the fixes of request ids, a model.

**Symptom.** A split request reads a price of 20, another session changes it to 99, and the request's UPDATE commits. The resubmission returns 99 and the UPDATE's first count, without an error.
The id may come from a plain SET or from a pipeline with Flush, and the query may be in a read-only block before COMMIT AND CHAIN.
Also, a session that sets a committed id and only sends queries outside BEGIN keeps reading the state before that commit. Release 0.5.0 returned current rows there.

**Suspected cause,** from reading the code. `OutcomeReplay.findQueryTimestamp` selects the commit's timestamp minus 1. That is right only for a query that the commit has validated, and this one had ended before.

**Suggested fix.** Record the query's read timestamp in the outcome, or answer TM001. TM001 for all queries in split mode would end the pipeline, so a request that has committed in part could not resume.

**Expected failures.** `KnownRequestIssuesTest.queryInItsOwnTransactionReturnsItsFirstResult` and `queryOutsideABlockUnderACommittedIdIsCurrentOrRefused`.
