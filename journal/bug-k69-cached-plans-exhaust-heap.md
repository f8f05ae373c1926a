# Cached plans exhaust the heap

**Found by** the independent tester of overload, a model.

**How it showed.** A gateway stopped with `OutOfMemoryError` after a few hundred DDL statements with a join after each, or after about 1,400 different
queries of a wide view.

**Cause.** `PlanCache` weighs a plan by the length of its text, whatever views and `*` expand to. It keeps the plans of old catalog versions, and the
plan of a join retains its whole catalog.

**Fix.** A plan is compiled against the part of the catalog that it reads (`PlanFootprint`). `PlanCache` and the sequencer's `PlanRegistry` weigh it
by its expanded size. The plan of a SUBSCRIBE, which needs its catalog, is not cached.

**Test.** `MemoryBoundsTest.cachedPlansOfOldCatalogsStopNoNode`.
