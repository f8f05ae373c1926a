# K845: raising the version changed `statement_timestamp()` in a view

**Found by** the independent tester of the fixes of request ids, a model.

**Symptom.** After `raise-version`, `statement_timestamp()` in a view of release 0.5.0 returned the start of the transaction. A view of unexpired holds showed an expired one.

**Cause.** Release 0.5.0 stored one expression for all current-time functions. The fix of K506 made it the start of the transaction, and `PlannerFixes` did not select these views.

**Fix.** The raise plans a view again if it has a `ViewCreation` and names `statement_timestamp`, `clock_timestamp` or `uuidv7`. Older views and defaults must still be defined again, as the changelog says.

**Cost.** The raise ends the subscriptions of these views.

**Test.** `Release6UpgradeTest.viewOfRelease5KeepsTheStatementTime`.
