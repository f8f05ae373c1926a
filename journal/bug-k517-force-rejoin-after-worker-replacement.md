# K517: after a worker was replaced, force-rejoin left no partition that served

**Found by** an independent tester who followed up the manual's caveats, a model.

**Symptom.** One log replica stopped, the only worker was replaced, the history retention passed, and the other two log replicas lost their disks. After `force-rejoin` no table could be read.

**Cause.** The copy of a partition had only its current checkpoint, and not the [retained one](bug-k65-workers-ahead-of-log.md) from before the end of the surviving log.

**Fix.** From cluster version 6 on, a worker also offers the retained checkpoints of the log replicas that lag, and the receiver copies them after the current one.

The first fix failed in one of two runs on real nodes. It omitted a retained checkpoint that was also the current one, and the receiver replaced that before it had learned where the log replicas end.

**Rejected.** Refusing `drain` while a log replica is down would not cover a repair. Keeping the old worker's files would not help once its machine is gone.

**Cost.** While a log replica is down, a copy also transfers the runs that merges have replaced since, at most the partition's size for each retained checkpoint. They are skipped, with a warning, if they do not fit or are damaged.

**Test.** `WorkerRecoveryTest.newWorkerCopiesTheCheckpointThatAStoppedLogReplicaNeeds`, with the planted bug `copy-without-retained-checkpoints`.
