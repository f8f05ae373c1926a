# K166: portal described from stale catalog (open)

**Found by** the independent tester of clients, a model.

**Symptom.** Directly after DDL on another gateway, a portal that is described and flushed before its Execute can get 0A000.

**Cause.** `QueryProtocol.handleDescribe` refreshes the catalog for a statement, but not for a portal.

**Open.** No fix was attempted, and there is no test yet.
