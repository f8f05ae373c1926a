# K742: workers that were added to full ones got no partitions

**Found by** the independent tester of the operator's tools, a model.

**Symptom.** Four workers were full, and two empty ones were added. No partition moved, so writes kept getting 53100.

**Cause.** Six workers form two groups, which also needs copies between the full ones. `Placement` moves one partition at a time, and always chose the first, whose copy did not fit.

**Fix.** It chooses a partition that can move. If only some planned hosts have space, current hosts stand in for the others, within the rule for zones. Each such move frees space for the next.

**Cost.** Such a partition moves in two steps, with the same number of copies. Workers that are all full at their final share still cannot exchange partitions, and `wait-for-node` says so.

**Test.** `DiskControlTest.addedWorkersGetTheirShareFromFullOnes`, whose eight sizes all failed before.
