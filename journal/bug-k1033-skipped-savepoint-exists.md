# K1033: a savepoint existed although its client took it for skipped

**Found by** `PipelineSimulationTest`, with seed 110, after other changes had shifted its schedule. No release had it.

**Symptom.** A resubmitted query had no result, so its error was deferred while the rest of the pipeline ran. The client received only that error, but ROLLBACK TO a later savepoint of the pipeline succeeded, and reopened the failed block.

**Cause.** SAVEPOINT registered nothing that undoes it when the deferred error is sent.

**Fix.** It does now, in the transaction that repeats the commit.

**Cost.** None without a deferred error.

**Test.** `ResubmittedQueryTest.savepointAfterAnUnavailableResultIsSkipped`.
