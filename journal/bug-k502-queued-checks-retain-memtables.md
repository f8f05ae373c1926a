# Ingest in large batches exhausted the workers' heap

**Found by** the independent tester of limits, a model.

**How it showed.** Six sessions inserted batches of just over 1 MB beside twelve other writers. A node with a heap of 1 GiB ended with `OutOfMemoryError` after 80 to 156 s.

**Cause.** Each staged commit queues one [check for stale commits](stale-commit-signal.md) per partition, whose work grows with the rate of writes. The queue had no bound,
and each check retained the layers of its time. No budget counts a memtable after its flush. Queued builds of indexes and of the sums of an aggregate retained memtables in the same way.

**Fix.** A task that no statement waits for retains layers only while it runs.

- A check takes its layers when it starts, and omits what has expired by then. It also finds a stage whose history has been merged meanwhile. A replica queues at most 1,024 checks, and then discards the oldest.
- A queued build of an index holds back the horizon of its table's rows, as a catch-up does for the history.
- A keyspace queues at most one build of sums, which reads the layers of its start.

**Rejected.** Charging retained memtables to the replica's limit would make the apply thread wait for checks. They run at the lowest priority, and one of a large range deletion
counts all of its rows, so all reads of the worker would stall for a diagnostic. The limits on memtables and on layers already slow ingest down, and a backlog of checks still raises the share of background work.

**Cost.** Checks that lag by more than the history retention, or by more than 1,024, are skipped. They were a sample before.

**Result.** The tester's load ran for its full 180 s in three of three runs, and inserted 3.9 to 5.2 million rows on four shared cores. In one of them a node's live heap
stayed between 176 and 190 MB while 4,200 checks were queued.

**Test.** `QueuedTaskTest`.
