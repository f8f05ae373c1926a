# K931: a query whose claim the planner had removed was not validated

**Found by** the independent tester of the fix of K536, a model. No release had it.

**Symptom.** A query read a balance beside a `SKIP LOCKED` subquery that did not affect its result, such as an unused WITH query. The block then overwrote a concurrent update of that balance, and committed.

**Cause.** `Claims` took a plan with one scan for one that reads only its locked rows. It counted in the optimized plan, where the remaining scan was that of the balance.

**Fix.** `LockPlanner` decides before optimization: the statement must have one scan, and the condition that omits the skipped rows. Every other claim validates its restricted plan. Comparing table ids would not do, because both scans can be of one table.

**Cost.** A query whose other scans the optimizer removes now runs its restricted plan too.

**Test.** `ClaimSerializabilityTest.queryIsValidatedIfThePlannerRemovesItsClaim`.
