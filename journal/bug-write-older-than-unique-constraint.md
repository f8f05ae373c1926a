# A write older than a unique constraint got an internal error

Found by the independent tester of recorded histories, a model.

- **Symptom.** After duplicates were deleted and a unique constraint was added, an older transaction that wrote those rows got XX000, or 40003 in the pipeline of COMMIT.
- **Cause.** The statement has the latest constraints and the rows of its snapshot, so it retracted one key twice.
- **Fix.** `ChangeResolver` reports that as 40001.
- **Test.** `SnapshotAcrossDdlTest.writeOfRowsThatViolateALaterConstraintIsASerializationFailure`.
