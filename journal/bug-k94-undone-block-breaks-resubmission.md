# A resubmission gets TM002 after a block whose writes were undone (open)

Found by the independent tester of the fixes to transactions, a model. If a request rolls a block back and then commits another, its identical
resubmission gets TM002 at the undone write, and the rest of the request does not run. Nothing is written twice. The triggers are
`ROLLBACK AND CHAIN`, a ROLLBACK after a pipeline's first commit, and in split mode a block whose writes were all rolled back to a savepoint.

## Cause

Such a block records no outcome and takes no number, so the resubmission compares its write with the outcome of the next transaction.

## Fix

None was attempted. Numbering the block without an outcome leaves a gap at which the look-up stops, and recording an outcome makes a rollback
use up the id. The next outcome's signature could list the undone writes, as it does for savepoints within one block.

## Test

`ResubmissionTest.resumesRequestAfterBlockWhoseWritesWereUndone` is expected to fail.
