# K559: small window partitions did not spill

**Found by** the independent tester of the planner, a model, and the independent tester who followed up earlier suspicions, a model.

**Symptom.** A window function, percentile or `jsonb_object_agg` over many small groups got 53200 once all of them together exceeded the statement's memory. On a heap of 256 MiB, an INSERT of a million rows inside BEGIN got 53200.

**Cause.** `GroupingOperator` spills only rows of groups that are not resident, and all groups become resident early. `ChangeRouter` compared only its own updates with the memory of a statement, so the pool refused the transaction first.

**Fix.** `CollectedValues` move to the operator's store when its memory is full, and return for one result at a time. The rows of a limit by group, which had the same fault, [spill too](bug-k554-write-of-grouped-maximum.md).
A catch-up used to keep the old output of every changed group, which the memory limit no longer bounds, so it now retracts large ones at once. `ChangeRouter` counts the whole transaction.

Evicting whole groups into the overflow's sort was rejected unbuilt: each kind of state would have to be turned back into input rows.

**Cost.** Each change of a spilled group reads its rows twice. A block whose updates were freed for lack of memory cannot read that table again, as past 500,000 rows.

**Tests.** `LargeGroupTest`, `LargeGroupWriteTest.smallWindowPartitionsSpill` and `RetainedUpdatesTest`.
