# Statements before a timeout completed without their rows

Found by the independent tester of transactions, a model. In an atomic batch whose third statement timed out, `SELECT count(*)` completed
with no row.

## Cause

`CommitSequence` gave each earlier statement its row count and an empty cursor.

## Fix

Returning the rows that were evaluated is right only for a transaction with a snapshot, because a batch is evaluated at a timestamp that may
be stale. Its earlier statements therefore run again at the latest timestamp. After a cancellation or a retryable error they get 500 ms, and
otherwise the error takes the place of the first result that is missing.

## Test

`ResubmissionTest.returnsRowsOfStatementsBeforeAbortedOne`.
