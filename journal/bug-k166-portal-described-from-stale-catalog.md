# K166: portal described from stale catalog

**Found by** the independent tester of clients, a model.

**Symptom.** Directly after DDL on another gateway, a portal that was described and flushed before its Execute got 0A000. So did one that was never described.

**Cause.** Both pin their columns before the statement runs. `QueryProtocol` refreshed the catalog first only for the Describe of a statement.

**Fix.** It also does so for these portals, unless the client already knows the columns of their statement.

**Cost.** One call to the leader, once for each such statement. A Describe that directly precedes its Execute needs none.

**Test.** `StaleCatalogTest.describesAPortalWithTheLatestColumns` and `runsAnUndescribedPortalWithTheLatestColumns`.
