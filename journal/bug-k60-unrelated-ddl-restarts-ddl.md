# Unrelated DDL restarts CREATE UNIQUE INDEX and CREATE TABLE AS without end

**Found by** the independent tester of user reports, a model.

**How it showed.** Neither statement finished on 500,000 rows while another session created and dropped an unrelated table every 200 ms.

**Cause.** `CommitRound` abandons the scan and the stage of a DDL step at any new catalog version, and `DdlExecutor` repeats the step without a bound
or a reservation.

The same starved ADD CHECK and SET NOT NULL, and gave 40001 to a pipeline of blind writes and DDL, whose stage cannot start over.

**Fix.** The round applies the step to the later catalog (`CatalogChange.rebaseOnto`), and keeps its scan and stage if the plans of the writes are
the same there. Its commit request then gets through as in [K95](bug-k95-unrelated-ddl-starves-commit.md).

**Test.** `UnrelatedDdlTest.definitionThatReadsRowsCompletes`.
