# Some Syncs of a driver still separate a write from its request id

Open. The remainder of [K171](bug-k171-write-separated-from-request-id.md), found by the model that fixed it.

- **Symptom.** Outside BEGIN, if a query or a write follows the id and the driver then sends Sync, later writes can run without the id and without an error. That happens where pgJDBC splits a batch for its size or for generated keys. It also happens once the driver has prepared the statement after the Sync again, as for other parameter types, and behind PgBouncer, which shares statements and may give the two parts different server connections.
- **Cause.** The gateway receives the same messages as for a complete request that an unrelated write follows, and both of those must succeed.
- **Failed attempt.** The gateway computed the estimate by which pgJDBC decides to send Sync, and resumed the id if a pipeline ended there and the next one could be its continuation. Behind PgBouncer it refused the resubmission of a pipeline of 255 statements. The independent tester of the fixes, a model, showed three regressions from 0.3.0, so the change was reverted:
  - Two connections submitted one request of exactly 255 rows, and then equal batches without an id. Both batches ran as `id/2`, and one was acknowledged from the other's stored result, so its rows were lost.
  - Every batch with variable-length keys ends where the driver would split it, so the id passed to all later ones. `session_outcomes` omitted them, and they got TM004 after a look-up or TM003 after the retention.
  - Behind PgBouncer, a complete request of 255 statements got TM003 instead of its stored results.
- **Why no better estimate exists.** The messages of the two cases are identical. Resuming the id can lose an unrelated write, and refusing the write fails a correct program.
- **Simple mode.** The reverted change resumed the id only if the next Query had arrived, which the same tester showed to depend on packet timing. A session's id now always ends with its first write. The refusal of [K175](bug-k175-write-after-refused-request-id.md) still depends on timing: a Query that arrives after the previous response looks like a new call of a client that has handled the error, which must succeed.
- **Test.** `BatchBoundaryTest.localIdCoversABatchThatTheDriverSplitsForItsSize`, which is expected to fail.
  `SplitRequestTest` has the three regressions, each seen to fail before the revert, and expected failures for the other splits.

The independent tester of clients, a model, found the same split in psycopg: a nested `transaction()` or `pipeline()` block sends Sync inside a pipeline. Its messages equal those of a complete request followed by another, so the server cannot refuse it.
