# A cursor returned rows that were rolled back

Found by the independent tester of clients, a model. A cursor that was declared after a savepoint survived `ROLLBACK TO SAVEPOINT`, and
returned a row that never committed.

## Cause

Cursors and suspended portals were closed only at the end of a transaction.

## Fix

Savepoints are numbered. Each cursor and portal records the latest number when it starts, and the rollback closes those at or above its own.

## Test

`BlockStateTest.closesCursorsAndPortalsOfUndoneSavepoint`.
