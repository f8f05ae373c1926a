# The look-up of a busy session exhausted the heap

Found by the independent tester of transactions, a model. `tidemark.session_outcomes` of a session with 5,000 UPDATEs that each returned 50
KB stopped its gateway.

## Cause

`OutcomeReader.readSession` kept every outcome with its result rows, outside the memory pool.

## Fix

It keeps only each transaction's timestamp and row count, and reserves their memory in the pool.

## Test

`OutcomeLookUpTest.listsSessionWithoutResultRows`.
