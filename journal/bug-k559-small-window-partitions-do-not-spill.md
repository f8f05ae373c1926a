# K559: small window partitions do not spill

**Open.** No fix has been tried.

**Found by** the independent tester of the planner, a model, and the independent tester who followed up earlier suspicions, a model.

**Symptom.** A window function, percentile or `jsonb_object_agg` over many small groups gets 53200 once all of them together exceed the statement's memory. On a heap of 256 MiB, which is below the documented minimum, an INSERT of a million rows inside BEGIN waits 30 s and gets 53000.

**Suspected cause,** from reading the code. `GroupingOperator` spills only rows of groups that are not resident, and all groups become resident early. A block retains up to 500,000 updates, and `ChangeRouter` then waits for memory that only it holds.

**Expected failure.** `KnownScaleIssuesTest.smallWindowPartitionsSpill`. The wait has no test, because it takes 30 s.
