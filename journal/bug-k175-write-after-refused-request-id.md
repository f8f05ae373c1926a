# A write ran after its request id was refused

Found by the independent tester of clients, a model.

- **Symptom.** With `preferQueryMode=simple`, `SafeRetry.java` threw 25P01, but its UPDATE committed without an id. A malformed id had the same effect.
- **Cause.** The driver sends each statement of a string as a Query, all before it reads a response. An error skips only the rest of one Query.
- **Fix.** After a refused id, `SplitRequestGuard` refuses the writes without an id that had arrived before the response was sent. The example uses a transaction block, which works in every query mode.
- **Test.** `BatchBoundaryTest.writeThatFollowsARefusedIdInSimpleModeDoesNotRun`, `DriversTest.retryExampleWorksInSimpleQueryMode`.

Release 0.5.0 replaced this fix by [one that refuses the write](bug-k178-unrecognized-driver-sync.md#fix).
