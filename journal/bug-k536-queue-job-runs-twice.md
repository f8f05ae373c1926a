# K536: a queue's job runs twice without a failure

**Open.** No fix has been tried.

**Found by** the independent tester of whole applications, a model.

**Symptom.** An orderly stop of the log leader releases every row lock, so a second consumer receives a running job. With overlapping producers, a job with a lower id commits after a later one was claimed, and that consumer's COMMIT gets 40001 after its work is done: 42 of 302 jobs in one run.

**Suspected cause,** from reading the code. `LockManager` keeps row locks only in the leader's memory. A handover does not pass them on, and gateways do not claim them again. `LockAcquisition` exempts only skipped rows from validation, so a new row changes the result of the LIMIT.

**Expected failure.** `KnownClusterIssuesTest.rowLockSurvivesAnOrderlyStopOfTheLeader` and `KnownTransactionIssuesTest.claimOfAJobCommitsAfterAJobWithALowerIdHasArrived`.
