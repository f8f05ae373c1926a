# Unrelated DDL restarts CREATE UNIQUE INDEX and CREATE TABLE AS without end

**Found by** the independent tester of user reports, a model.

**How it showed.** Neither statement finished on 500,000 rows while another session created and dropped an unrelated table every 200 ms.

**Cause.** `CommitRound` abandons the scan and the stage of a DDL step at any new catalog version, and `DdlExecutor` repeats the step without a bound
or a reservation.

**Open.** No fix was attempted.

**Test.** `KnownProgressIssuesTest.uniqueIndexIsCreatedBesideUnrelatedDdl`, expected to fail.
