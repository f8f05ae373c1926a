# Blind writes survived the failed DDL statement after them

Found by the independent tester who followed up leads, a model. In split mode, two INSERTs stayed committed although the CREATE UNIQUE INDEX
in their pipeline failed on those very rows. The manual said so, but blind writes are promised to roll back with their pipeline.

## Cause

`TransactionMachine.runDdl` committed them before the statement ran.

## Fix

They stay buffered while the statement's steps run. Its last step joins their workspace, so it reads their rows, and one commit request
carries both transactions with a single commit point (`WritesBeforeDdl`). Timestamps and the numbering of request ids are as before. If
other DDL takes the catalog's version, the step is removed from the workspace and repeated.

Checking the statement first and committing afterwards was rejected, because a timeout or a concurrent write could still fail it in between.

Two limits remain. A step that has written to a stage cannot be removed, so beside other DDL the pipeline gets 40001. Writes of more than
500,000 rows or 64 MiB leave the memory, so outside a block they also go to a temporary file, which the step scans (`SpilledWrites`). A step that
looks rows up, as a join does, would scan it once for each batch of keys. Before such a step, or if the file fails, the writes still commit first.

## Test

`WritesBeforeDdlTest`, and `RandomPipelineTest`.
`KnownTransactionIssuesTest.largeBlindWriteRollsBackWithTheFailedDdlAfterIt` is expected to fail.
