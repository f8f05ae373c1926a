# K474: a timeout cuts the large result of an earlier query in its batch

**Found by** the independent tester of the fix of [K473](bug-k473-timeout-reported-for-an-earlier-statement.md), a model.

**Symptom.** An atomic batch has a query with 20,000 rows, and then a write that times out or is cancelled. The client gets 8,192 rows and then 57014, as if the query had failed. Nothing is written.
Release 0.3.0 answered `SELECT 0` instead.

**Cause.** From row 8,192 on, a result is encoded in parallel, and the session waits for those rows under its cancellation, which was still set.

**Fix.** Once a round has returned 57014, `StatementRunner` resets that cancellation before it sends the earlier results. Another cancel request can still end them.

**Test.** `BatchTimeoutTest.timeoutDoesNotCutAnEarlierLargeResult`.
