# K554: a write with `max` or the top rows by group moves every row to the gateway

**Open.** No fix has been tried.

**Found by** the independent tester of limits, a model.

**Symptom.** CREATE TABLE AS of `max()` by group takes 10 to 25 times as long as its query. A write of the newest row of each of 50 groups gets 53200 past 1.5 million input rows.

**Suspected cause,** from reading the code. Workers reduce extremes only in executions that retract no row, and a write must be able to catch up. `TopKOperator` likewise keeps every row, and `GroupingOperator` does not spill a resident group.

**Expected failure.** `KnownScaleIssuesTest.workersReduceTheGroupedMaximumOfAWrite` counts the rows that the workers return. [K559](bug-k559-small-window-partitions-do-not-spill.md) tests the spilling.
