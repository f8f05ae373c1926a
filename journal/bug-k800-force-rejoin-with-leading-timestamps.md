# K800: force-rejoin reused lost timestamps while timestamps led the clock

**Found by** an independent tester, a model.

**Symptom.** The log nodes' clock jumped an hour ahead and was corrected. A `force-rejoin` followed while timestamps still led the clock. Acknowledged writes were then invisible, discarded ones
reappeared, no partition served later, and the archive kept the lost history.

**Cause.** Workers and the archive recognized a lost timestamp by its lying inside the first entry after the override. That entry ended at the new leader's clock, or just after the surviving log.

**Fix,** from cluster version 6. No bound on the lost timestamps follows from the surviving log, and the node that has the highest may be down. So there are two rules.

1. Before it serves, the new leader asks every node and the archive for their newest timestamp, and continues after it (`LostTimestampSearch`). That keeps timestamps unique for clients and restores.
2. The first entry logs its term, which checkpoints and cursors carry. That makes it safe to stop waiting after 10 s.

| Did not answer | What recognizes it |
|---|---|
| A stopped worker | The log answers a cursor with an older term with `Diverged`, also if its timestamp is an entry's end, or lies ahead |
| A paused or cut-off worker | It would answer reads before its next poll. So a gateway tells each worker the term before its first read (`OverrideFence`) |
| The archive | The archiver stores a marker before the first new segment. If it is missing and a segment ends among the new timestamps, the archive accepts nothing more, and the status asks for a new location |

| Rejected | Why |
|---|---|
| Waiting for every node | The machines that took the majority along often had workers too, and `drain` needs the log |
| Only the term | Clients and `--until` name a state by its timestamp alone |
| The term in every read request | Seven messages on the hot path would change |
| Moving the lost segments aside | The archive's status and the log's truncation assume that its end never moves back that far |

The wait showed a further hazard. A snapshot between the election and the first entry has the new term, so a replica that started from it would miss the override. Such a snapshot is now skipped.

**Cost.** An override takes 10 s longer if a node or the archive does not answer. A cluster that has had one keeps three numbers in its state and in each response of the leader.

**Remainders** were [K935](bug-k935-two-overrides-break-archive.md) and [K1011](bug-k1011-override-without-answers.md).

**Tests.** `OverrideSimulationTest`, `ArchiveSimulationTest`, `SequencerServiceTest`, `LostTimestampSearchTest`, `OverrideFenceTest`, `SharedFollowerTest` and `WorkerRecoveryTest`. The planted bugs are `override-*`.
Real nodes with a shifted clock passed with a running, a paused, a stopped and an emptied worker, and with an archive.
