# A READ ONLY transaction could write

Found by the independent tester of clients, a model. After `RESET ALL`, or a change of `default_transaction_read_only`, an INSERT in a
read-only block committed.

## Cause

`transaction_read_only` followed the current default unless it was assigned, and RESET ALL removed the assignment.

## Fix

`SessionSettings` keeps the access mode of an open block when another setting would change it. As in PostgreSQL, `SET TRANSACTION READ
WRITE` gets 25001 after the first query.

## Test

`BlockStateTest`.
