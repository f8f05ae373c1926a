# A block that a pipeline left open lost its request id

Found by the independent tester of the fixes to transactions, a model. After `SET LOCAL id; BEGIN; ...; COMMIT; BEGIN` and a Sync, the open
block committed without the id. The look-up did not count it, and a resubmission repeated its write.

## Cause

`RequestId.endPipeline` ended the id whenever the pipeline had ended a block and the open one had no uncommitted write. That rule is for a
client that ends each request with `COMMIT; BEGIN`, but it also applied to an id that the same pipeline had set outside BEGIN.

## Fix

An id that the pipeline set outside a block always names the block that stays open. For any other id, a write after the COMMIT now keeps it
even if that write has already committed with `COMMIT AND CHAIN`.

## Test

`RequestIdScopeTest.namesOnlyTransactionsOfItsRequest`.

Release 0.5.0 replaced this fix by [one that refuses the write](bug-k178-unrecognized-driver-sync.md#fix).
