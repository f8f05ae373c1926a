# K102: a node reported `serving` while the upgrade of views refused logins

**Found by** the independent tester of faults, a model. No release had this.

**Symptom.** With hundreds of views, logins got 57P03 for up to 22 s after `cluster start` had returned.

**Cause.** `NodeServer.getStatus` ignored outdated views, for which a login waits.

**Fix.** A gateway reports `catching_up` until its catalog has none, and a restore waits up to 30 s for that.

**Test.** `ReleaseCompatibilityTest.admitsClientsOnlyAfterConvertingTheDefinitionsAndOutcomesOfRelease2`, since the [cluster version](cluster-version.md) replaced this check.
