# K574: one full disk makes its node exit

**Found by** the independent tester of the log's replicas, a model, and the independent tester who followed up earlier suspicions, a model.

**Symptom.** A node whose disk is smaller than the others', or is filled by other files, exits with status 70, and again after each restart.

**Cause.** Writes are admitted if a majority has room, so the outvoted disk fills. The log halted on ENOSPC as on any failed write.

**Fix.** A write of the log that lacks space is repeated (`LogSpace`). To the other replicas that is a disk that hangs: a leader hands over, and a follower lags. A failed sync still stops the node.

Waiting alone would never end if the log itself had filled the disk, because JRaft truncates on the thread that appends. So an append that grows a file leaves room for a snapshot, and while it waits it
discards the segments that the snapshot covers, and the spare files. The first version ignored the size of the append itself, and on a disk of 40 MiB one write of 1 MiB took that room for good.

| Rejected | Why |
|---|---|
| A higher floor for the worker | Other programs ignore it, and the log can be of any size while it waits for a worker or the archive |
| Refusing the leader's requests | The leader's own appends, and those in flight, would still need the wait |
| Closing the replica within the process | It would have to pass the rejoin gate again, and lose its vote meanwhile |

**Siblings.** A worker halted if the link of a retained checkpoint needed a block of its directory, and on ENOSPC or EDQUOT while the disk reported free space, as without inodes. Both now try again.
Moving a corrupt or diverged replica aside still halts if that rename needs a block.

**Cost.** One `statvfs` for each write that grows a segment, which preallocated segments avoid. A node that is stopped while it waits takes the whole shutdown timeout.

**Tests.** `LogSpaceTest`, `DiskSpaceTest` and `FullDiskTest.nodeKeepsRunningWithoutSpaceForTheSnapshotOfItsLog`. The planted bug is `log-full-disk-keeps-segments`. No test makes a link fail.
