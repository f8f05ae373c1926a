# Some Syncs of a driver still separate a write from its request id

Open. The remainder of [K171](bug-k171-write-separated-from-request-id.md), found by the model that fixed it.

- **Symptom.** Outside BEGIN, if a query or a write follows the id and the driver then sends Sync, later writes can run without the id and without an error. That happens where pgJDBC splits a batch for its size or for generated keys. It also happens once the driver has prepared the statement after the Sync again, as for other parameter types, and behind PgBouncer, which shares statements and may give the two parts different server connections.
- **Cause.** The gateway receives the same messages as for a complete request that an unrelated write follows, and both of those must succeed.
- **Test.** `BatchBoundaryTest.localIdCoversABatchThatTheDriverSplitsForItsSize`, which is expected to fail.
