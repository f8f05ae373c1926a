# K1050: a write with a joined threshold got 40001 beside slow workers

**Found by** the independent reviewer of the changed tests, a model. A statement of `JoinedRowLeaseTest` had been replaced, and failed when it was put back.

**Symptom.** With worker reads of 400 to 900 ms, a large `DELETE ... USING accounts WHERE audit.balance < accounts.balance` got 40001 after 12 attempts while others updated the joined row.
Comparisons failed before the change for [K58](bug-k58-delete-relative-to-maximum.md) that made thresholds of `least`, `greatest`, CASE and COALESCE. `least` committed until then.

**Cause.** Only a catch-up that joined many rows again could take a lease of the joined rows. Thresholds skip those rows, but one slow read still outlasts every reservation.

**Fix.** A join also reports the keys whose matches it has skipped. After six of the twelve slow catch-ups that end a statement, they get a lease under the usual rules.

**Rejected unbuilt.** A lease after the second slow catch-up would delay the joined row's writers whenever a sweep is slow for another reason, although it converges.

**A mistake in the first version.** It removed the fan-out from a condition that also ends the initial catch-ups, so every large write ended them after the first slow one.
Another developer, a model, found that by reading; none of the tests that were run did. Both callers now use `findLeasableFanOut`.

**Cost.** Such a write commits at its eighth attempt, where `least` used to need three. Its lease delays the writers of the joined rows.

**Test.** `JoinedRowLeaseTest.sweepWithAThresholdTakesALeaseAsALastResort`, whose three cases get 40001 without the fix.
**Shown only in simulation:** on a cluster with a worker that was paused for 0.9 s at a time, the statement committed with and without the fix, in two layouts.
