# A chain was reported as not committed, or as unwritten

Found by the independent tester of transactions, a model. If the only write of a chain's first block failed in a savepoint, the look-up said
`not_committed` although the second block had committed. A fenced later block got 55000, which tells the client to send everything again.

## Cause

The first block used up the id without recording an outcome, and the look-up stops at the first gap. 55000 became TM004 only within one
pipeline.

## Fix

Such a block commits an outcome without rows. Giving its id to the next block instead would make a resubmission compare the failed write
with that block's. The session reports TM004 whenever a transaction has committed under the current id.

## Test

`ResubmissionTest.recordsChainedBlockWhoseOnlyWriteFailed` and `tellsFencedBlockOfChainFromFencedRequest`.
