# K826: a row version that never committed ended SUBSCRIBE through a slot

Found by the independent tester of the change feed's fixes, a model. The fix of K514 had introduced it.

**Symptom.** A transaction inserted an event with a placeholder, updated it and deleted it. `payload::int` failed for the placeholder at every attempt, and no later event arrived.

**Cause.** `Subscription` threw the dataflow's errors in the step that adds the transient rows.

**Fix.** It ignores the errors of that step, and the next one retracts them. The failing version is omitted, because nobody can correct a row that does not exist. A committed row still ends the subscription.

**Test.** `SlotSubscriptionTest.onlyACommittedRowCanFailTheQuery`, with the failure in a projection, a filter, a join condition and a join key.

**Open.** That step adds all versions of a row at once, so a self-join also pairs different versions. The sum of the diffs stays right. A fix needs one step for each statement, but `TransientSource` has
three for each commit, and the log does not mark where a statement ends. It was not attempted. Omitting such tables would lose their events. `SlotSubscriptionTest.selfJoinPairsNoTwoVersionsOfARow` is expected to fail.
