# K354: the parameters of idle transactions filled the pool

**Found by** a developer, a model, by reading the code.

**Symptom.** 13 idle transactions whose writes had large parameters and small rows held 367 of 422 MiB. A scan of 100,000 rows timed out.

**Cause.** The share of open transactions counted their rows, but not their statements.

**Fix.** The statements of large transactions have a limit of their own, five eighths of the pool. Past it, a write gets 53000.

**Rejected.** Counting them in the quarter for rows. By our estimate a single-row INSERT takes three times as much as its row, so concurrent batch loads would lose most of their capacity.
The two limits together still allow idle transactions seven eighths of the pool.

**Test.** `BackPressureTest.parametersOfIdleTransactionsLeaveRoomForRunningStatements`.
