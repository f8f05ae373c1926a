# A request id was dropped, or named another write

Found by the independent testers of transactions and of clients, both models. `SET id; INSERT; RESET id` committed without the id, so the
look-up said `not_committed` and a resubmission inserted again. After `ROLLBACK; INSERT`, `COMMIT; BEGIN` or `ROLLBACK TO SAVEPOINT` the id
named an unrelated write, which a resubmission then skipped. After a driver's silent second Parse, and after `ROLLBACK AND CHAIN`, the write
had no id.

## Cause

The id was read at the commit, any assignment replaced it, and it expired only at the end of a pipeline. Savepoints did not record it.

## Fix

- While a write is queued or buffered, an assignment of another value gets 25001. That includes a first id, because the resubmission would
  evaluate the earlier writes before it could know that it is one.
- `RequestId` has one method for each event that can end it: an unchained COMMIT or ROLLBACK, an error, and the end of a pipeline.
  Savepoints restore it.
- Its number advances with commits, not with attempts, so a chain that continues after a failed block leaves no gap for the look-up to stop
  at.
- After "cached plan must not change result type", a session's id stays, but any write before the same statement is bound again ends it.
  Keeping it for every write would pass it to the next request of a driver that does not repeat.

Programs that changed the id in the middle of a transaction now get an error.

## Test

`RequestIdScopeTest`.
