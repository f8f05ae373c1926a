# K825: a second publication made a stream lose rows in a swap of unique values

Found by the independent tester of the change feed's fixes, a model.

**Symptom.** A table was also in a publication of only some operations. A transaction swapped unique values and changed a row twice. The stream of the complete publication got the swap as
whole updates, so a consumer keyed by the unique column lost rows.

**Cause.** `StatementChanges` decided at commit whether to split a cycle, from all publications of the table. Only a stream knows which of them it reads.

**Fix.** A `StatementChange` has an `UpdateOrder.Part` and both rows, and `PgOutputEncoder` selects the form, as it does for net changes. `ChangeHeader` stores the part in a number that the log and
the pages already had. Below cluster version 6 no unique keys are published, so that number is unchanged.

`TransientRowReader` had the same mistake in reverse: it took the first half of a split update for a deletion, so SUBSCRIBE through a slot sent a surviving row as transient.

**Cost.** The update that breaks a cycle is logged twice with both rows. This was not timed.

**Tests.** `StrictConsumerTest.eachStreamSelectsItsOwnFormOfAStatementsCycle` and `SlotSubscriptionTest.swapOfUniqueValuesDeletesNoRow`.
