# K161: resubmitted rows under wrong columns (open)

**Found by** the independent tester of clients, a model.

**Symptom.** A resubmitted `RETURNING *` returns its stored values under the current column names if DDL has changed those but not the list of types.

**Cause.** `ExecutablePlan` hashes only the result types, and `OutcomeReplay.hasSameColumns` compares that hash.

**Open.** No fix was attempted, and there is no test yet.
