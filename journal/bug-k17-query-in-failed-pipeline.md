# A simple Query resumed a failed atomic pipeline

Found by the independent tester of transactions, a model. After a failing Execute, a Query and another Execute before one Sync, the last
write committed. PostgreSQL skips both.

## Cause

An atomic batch stayed queued when the Query arrived. Its error then counted as the Query's, which ends the skipping.

## Fix

`Session` answers the whole queue before any message other than Sync that ends with ReadyForQuery. Such a batch is then validated at its
commit, as after a Flush.

## Test

`CommittedResultTest.skipsQueryAndLaterWritesAfterFailedExecute`.
