# K42: a view over an aggregate of a join omitted a failing row

**Found by** an independent tester, a model.

**Symptom.** The inner view failed with 22P02, and the view over it returned a total.

**Cause.** `ResumableGroupsNode` finds changed groups by key. An error row of a join's first input has no value for a group column of the second, and was skipped.

**Fix.** Such a change requires recomputation: readers evaluate the definition, and the maintainer rebuilds the hidden table. Each change of such a row therefore costs a rebuild.

**Test.** `FailingRowTest.viewOverAnAggregateOfAJoinFailsWithIt`.
