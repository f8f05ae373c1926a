# The cluster stayed down after force-rejoin if workers were ahead

**Found by** the independent tester of operations, a model. The surviving log replica lacked the last seconds. The override elected a leader, but
no partition served again.

**Cause.** No entry continued the workers' checkpoints. The feed reported that as truncation, so each worker waited for a newer checkpoint from a peer.

**Fix.** A log replica notes the last timestamp and the state before the first entry after an override, and answers a cursor in the gap with
`Diverged`. `CheckpointRollback` then removes the later versions from the checkpoint, and takes the surviving catalog.

**Rejected.** Continuing the log from the workers' state would lose less. But partitions stop at different timestamps, and workers store neither
sequences nor session fences, so no consistent state of the log follows from them.

**Remaining.** A worker cannot return to a timestamp whose data it has discarded: beyond the history retention, or before a dropped table or a purge.
It keeps the files and says so. Unless the log still starts at timestamp 0 or another replica can return, the cluster needs a backup.

**Tests.** `ForceRejoinTest`, and `CheckpointRollbackTest`, which compares with a replica that never had the later entries. Its
`returnsToATimestampBeforeItsHistoryIsExpectedToFail` shows what remains.
