# A run that was truncated on a running node stopped the whole node

**Found by** the independent tester of operations, a model, and reproduced by the reviewer of changed tests, a model.

**How it showed.** On three nodes, a run of one partition was truncated to 0 bytes on node 3, and that replica was read. In three of three trials the
node logged `a read found an unreadable file` and exited with 70. A damaged partition should stop and recover alone, as it did when the run was
overwritten with zeros instead. No row was lost or wrong: another replica answered, and node 3 served again after a restart.

**Cause.** Runs are mapped into memory. An access past the new end of the file raises an `InternalError` instead of a checksum
mismatch, and `ReadService` stopped the node on it.

**Fix.** A `catch` around the access is [not enough](suspected-storage.md), because compiled code continues with arbitrary bytes and throws later. But a
checksum follows every access, and HotSpot throws a pending error when a native method returns. So a mismatch calls one inside the same `try` block, and the error becomes a
`CorruptDataException` (`MappingFaults`). Reading through a `FileChannel` would have needed a descriptor for each run and a system call for each block.

**Sibling.** A block above 64 KiB was verified in the mapping, where a fault inside the checksum's intrinsic is not recoverable. Its value was copied later without
a check, so damage in between would have been returned as data. `LargeBlock` copies chunks of 8 KiB, and verifies each copy.

**Cost.** A value above 64 KiB is checksummed three times instead of once. The handling depends on HotSpot, which the unit test checks.

**Tests.** `RunDamageTest.truncationOfAnOpenRunIsReportedByTheReadThatMeetsIt` and `TruncatedRunTest`.
