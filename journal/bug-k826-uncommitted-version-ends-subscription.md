# K826: a row version that never committed ended SUBSCRIBE through a slot

Found by the independent tester of the change feed's fixes, a model. The fix of K514 had introduced it.

**Symptom.** A transaction inserted an event with a placeholder, updated it and deleted it. `payload::int` failed for the placeholder at every attempt, and no later event arrived.

**Cause.** `Subscription` threw the dataflow's errors in the step that adds the transient rows.

**Fix.** It ignores the errors of that step, and the next one retracts them. The failing version is omitted, because nobody can correct a row that does not exist. A committed row still ends the subscription.

**Test.** `SlotSubscriptionTest.onlyACommittedRowCanFailTheQuery`, with the failure in a projection, a filter, a join condition and a join key.

## A self-join paired different versions

**Cause.** That step added all versions of a row at once, beside any committed row with the same key.

**Fix.** For a table that the plan scans twice, `TransientSource` has one state for each version: it shows the next version of every key, and hides the committed row. Other plans keep their single step.
The dataflow's timestamps now count the states, because a fixed number for each commit timestamp would overflow. A committed result that one state removes and the next restores is not sent.

**Rejected.** One step for each statement would also be exact for pairs of different rows, but the log does not mark where a statement ends. One step for each change would pair the halves of one UPDATE.

**Cost.** One read by key for each such transaction, and work for its keys times its most versions of one key.

**Test.** `SlotSubscriptionTest.selfJoinPairsNoTwoVersionsOfARow` and `selfJoinByAnAddedKeyPairsNoTwoRowsWithThatKey`.
