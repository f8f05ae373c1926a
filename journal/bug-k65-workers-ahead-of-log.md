# The cluster stayed down after force-rejoin if workers were ahead

**Found by** the independent tester of operations, a model. The surviving log replica lacked the last seconds. The override elected a leader, but
no partition served again.

**Cause.** No entry continued the workers' checkpoints. The feed reported that as truncation, so each worker waited for a newer checkpoint from a peer.

**Fix.** A log replica notes the last timestamp and the state before the first entry after an override, and answers a cursor in the gap with
`Diverged`. `CheckpointRollback` then removes the later versions from the checkpoint, and takes the surviving catalog.

**Rejected.** Continuing the log from the workers' state would lose less. But partitions stop at different timestamps, and workers store neither
sequences nor session fences, so no consistent state of the log follows from them.

## Lost entries that discarded data

The first fix failed if the lost entries had passed the history retention, expired or purged outcomes, or dropped a table. So it failed whenever the
surviving replica had been down for over a minute.

- Heartbeats tell the workers where each log replica ends. `RetainedCheckpoints` keeps the newest checkpoint before each end, as hard links, and the
  partition replays the surviving log from it. Holding `since` back instead would grow without bound while a replica is down.
- A new leader allows no truncation until every partition is served, because a reported checkpoint may be a lost one.
- The first attempt failed on a cluster whose survivor was paused. When it resumed, it installed a snapshot from its socket buffer, which replaced the log
  that the retained checkpoints needed. The leader now sends a snapshot only to a follower that has just answered.
- A log can also end where no replica has reported: at a corrupt entry, or just after a snapshot. That is seconds before the workers' checkpoints, so only a
  drop was an obstacle. `DroppedTables` keeps a dropped table in the checkpoints until `since` passes it.
- A purge has been a series of transactions since K30, so it is rolled back like them.

**Cost.** While a log replica is down, a worker's disk holds up to one more copy of its data. A drop frees its space only after the history retention.
Heartbeats have one more component each way.

**Remaining.** A log from an old copy of a disk ends at a time that no worker could foresee, so only unbounded history would cover it. The same holds for a partition
whose every replica moved after the survivor went down, because the drained disks may be gone. If such a log ends before the workers' history, the cluster needs a backup.

**Tests.** `ForceRejoinTest`, `ClusterControllerTest.newLeaderKeepsTheLogUntilEveryPartitionIsServed`, and `CheckpointRollbackTest`, which compares with a replica that
never had the later entries. Its `refusesATimestampBeforeItsHistory` shows what remains, which `docs/limits.md` lists as a limit: no disk has that history.

| Reverted for a check | Tests that failed |
|---|---|
| The answer `Diverged` | `continuesFromTheSurvivingLogWhenOtherNodesAreAhead` and `continuesAfterPartitionsMovedInTheLostEntries` |
| The use of retained checkpoints | `continuesAfterTheLostEntriesDiscardedRelationsAndHistory` and `replaysTheSurvivingLogFromARetainedCheckpoint` |
| Keeping dropped tables; rolling back a purge | `undoesADropWithinTheHistory`; `undoesAPurge` |
| The new leader's delay of truncation | `newLeaderKeepsTheLogUntilEveryPartitionIsServed` |

The check of a follower before it is sent a snapshot has no test. [K441](bug-k441-slow-survivor-outruns-retained-checkpoint.md) extends the fix to a slow survivor.
