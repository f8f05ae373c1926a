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

A step that has written to a stage cannot be removed, so beside DDL that changes its plan the pipeline gets 40001.

Writes of more than 500,000 rows or 64 MiB leave the memory, so outside a block they also go to a temporary file per table (`SpilledWrites`).
The first fix only scanned that file, and still committed the writes first if the step looked rows up, as a join does, or if the file failed.
`SpilledRows` now sorts a copy for each list of columns that the step looks up, and a read of a materialized view sees the rows as changes.

## Cost

If the file fails (a full disk, or more than 32 GiB for one table), a step that reads that table gets its error and nothing commits.

## Test

`WritesBeforeDdlTest`, `SpilledRowsTest` and `RandomPipelineTest`.
