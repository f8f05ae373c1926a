# COMMIT did not validate a planning error after Bind

**Found by** the independent tester of the fixes to snapshots and DDL, a model.

**Symptom.** A query got 42P01 just after a rename on another gateway, and its transaction committed after the name had returned. It is a sibling of K34.

**Cause.** Parse had succeeded with the old catalog. The query was planned again when it ran, and nothing recorded that error.

**Fix.** `OpenTransaction` records the error of a query or locking clause if planning gives it again. The tester also saw the 42P01 of `'name'::regclass` go unvalidated once; that was not traced.

**Test.** `LatePlanningErrorTest`.
