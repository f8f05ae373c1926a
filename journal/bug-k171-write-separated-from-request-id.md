# A write ran without its request id after pgJDBC's own Sync

Found by the independent tester of clients, a model.

- **Symptom.** From the sixth execution of one string that set a local id, set a timeout and updated a row, the UPDATE had no id and got no error. Resubmissions applied it again, and the look-up said `not_committed`.
- **Cause.** The driver sends Sync around a described statement that returns a variable-length column. The check for an unused local id accepted any statement after the assignment.
- **Fix.** Other assignments do not count as a use. A query or an earlier write does, because such a pipeline is valid by itself. For those, `SplitRequestGuard` links each of pgJDBC's named statements, which belongs to one string, to its predecessor. If an id ends between such a pair, the following writes get 25P01. That covers a session's id too.
- **Failed attempt.** The first fix remembered pairs of texts. The independent tester of the fixes, a model, got 25P01 for an unrelated write with the same text after a complete request.
- **Rejected.** Resuming the id after the Sync could name another client's write behind PgBouncer. Refusing every write after an unused id would fail other clients of a pool.
- **Test.** `BatchBoundaryTest.writeAfterTheDriversSyncNeverRunsWithoutItsId` and `writeWithTheSameTextMayFollowACompleteRequest`. [K178](bug-k178-unrecognized-driver-sync.md) is the remainder.

Release 0.5.0 replaced this fix by [one that refuses the write](bug-k178-unrecognized-driver-sync.md#fix).
