# K1144: before the raise, a view could scan a system table that 0.5.0 lacks

**Found by** the independent tester of the operator's tools, a model. A gateway of 0.5.0 answered XX000 for a view with `pg_current_xact_id()` that one of 0.6.0 had created.

**Cause.** The function reads the new table `tidemark.feed_timestamp`, and a view stores its plan.

**Fix.** Below cluster version 6, the stored plan scans `tidemark.feed_position` instead. The raise plans such views again. Queries keep the new table, because only their own gateway runs them.

**Cost.** Until the raise, such a view also computes the position of a transaction's snapshot.

**Test.** `SystemLayoutTest.storedViewScansOnlyTablesThatAllGatewaysHave`.
