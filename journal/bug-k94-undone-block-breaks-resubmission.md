# A resubmission gets TM002 after a block whose writes were undone

Found by the independent tester of the fixes to transactions, a model. If a request rolls a block back and then commits another, its identical
resubmission gets TM002 at the undone write, and the rest of the request does not run. Nothing is written twice. The triggers are
`ROLLBACK AND CHAIN`, a ROLLBACK after a pipeline's first commit, and in split mode a block whose writes were all rolled back to a savepoint.

## Cause

Such a block records no outcome and takes no number, so the resubmission compares its write with the outcome of the next transaction.

## Fix

The next outcome of the request lists the undone writes, which answer a resubmitted statement that matches no committed one (`UnorderedWrites`).
Their RETURNING rows are not stored, so such a write gets TM004. Numbering the block without an outcome would leave a gap at which the look-up
stops, and recording an outcome would make a rollback use up the id.

The outcome of a DDL statement lists them too. The statements of a block that fails in the pipeline of its COMMIT are never buffered, so they are taken from
the report of the failed commit. Their resubmission first gets TM002 from the commit round, and is then answered from that list if it repeats the failed block.

## Test

`ResubmissionTest.resumesRequestAfterBlockWhoseWritesWereUndone`, `resumesRequestAfterFailedBlock` and `neverReportsWriteOfUndoneBlockAsCommitted`.
Also `resumesRequestWithDefinitionAfterUndoneBlock` and `resumesRequestAfterBlockThatFailedInThePipelineOfItsCommit`.
