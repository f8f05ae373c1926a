# K740: a drained node whose address was reused blocked raise-version

**Found by** the independent tester of the operator's tools, a model.

**Symptom.** A log node was drained, and a new one took its address. Every `raise-version` then reported that a node is down.

**Cause.** `VersionPolicy` found the drained node's address among the log replicas. The view of the nodes made the same mistake.

**Fix.** Both use `ClusterReport.isLogReplica`, which `drain` already had.

**Cost.** None.

**Test.** `VersionPolicyTest.drainedNodeHoldsNothingBackOnceItsAddressIsReused`.
