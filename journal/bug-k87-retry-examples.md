# The retry examples misclassified two errors

Found by the independent tester who followed up leads, a model. With a RETURNING clause added, the examples raised TM001, which means
committed, and repeated 53200 ten times.

## Cause

They had no branch for TM001, and took all of class 53 for overload.

## Fix

On TM001 they look the row count up. Of class 53 they repeat only 53000 and 53300.

## Test

`DriversTest.retryExampleAcceptsCommitWithoutResultRows`.
