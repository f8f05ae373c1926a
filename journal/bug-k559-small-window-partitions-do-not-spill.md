# K559: small window partitions do not spill

**Open.** No fix has been tried.

**Found by** the independent tester of the planner, a model, and the independent tester who followed up earlier suspicions, a model.

**Symptom.** A window function, percentile or `jsonb_object_agg` over many small groups gets 53200 once all of them together exceed the statement's memory. On a heap of 256 MiB, which is below the documented minimum, an INSERT of a million rows inside BEGIN gets 53200 (before the fix of K768, 53000 after 30 s).

**Suspected cause,** from reading the code. `GroupingOperator` spills only rows of groups that are not resident, and all groups become resident early. A block retains up to 500,000 updates, which exceeds that pool.

**Expected failure.** `KnownScaleIssuesTest.smallWindowPartitionsSpill`. The INSERT has no test, because it needs an unsupported heap.
