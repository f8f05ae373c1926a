# A run that is truncated on a running node stops the whole node

**Open.** **Found by** the independent tester of operations, a model, and reproduced by the reviewer of changed tests, a model.

**How it showed.** On three nodes, a run of one partition was truncated to 0 bytes on node 3, and that replica was read. In three of three trials the
node logged `a read found an unreadable file` and exited with 70. A damaged partition should stop and recover alone, as it did when the run was
overwritten with zeros instead. No row was lost or wrong: another replica answered, and node 3 served again after a restart.

**Cause.** Runs are mapped into memory. An access past the new end of the file raises an `InternalError` instead of a checksum
mismatch, and `ReadService` stops the node on it.

**Fix.** None. Catching the error is [not safe](suspected-storage.md), because compiled code can throw it after it has left the access.
Reading runs through a `FileChannel` would report the truncation at the read; that was not tried.

**Test.** `KnownStorageIssuesTest.nodeSurvivesTheTruncationOfAnOpenRun`, an expected failure.
