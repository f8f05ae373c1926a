# INSERT ... SELECT with an identity column cannot spill

**Found by** the independent tester of commits, a model.

**How it showed.** On a heap of 1 GiB, copying 400,000 rows of 1 KB into a table with a `bigserial` column failed with 53200. It succeeded when the
source supplied the ids.

**Cause.** `OrdinalNode` keeps every encoded row of a write in a map on the heap, so that it can retract the same number later.

**Open.** No fix was attempted.

**Test.** `KnownMemoryIssuesTest.insertSelectWithIdentityColumnMayExceedStatementMemory`, expected to fail.
