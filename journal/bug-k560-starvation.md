# K560: starvation on saturated cores, and behind locks

**Open.** No fix has been tried.

**Found by** the history checker and the developers of the locks, who are models.

**Symptom.** On saturated cores, contended pipelines have waited over a minute, and recovery has taken over 120 s. A one-statement claim made 4 claims beside 1,465 of `SKIP LOCKED` consumers. Shared advisory locks can keep an exclusive waiter out.

**Suspected cause,** from reading the code. A catch-up outlasts its reservation when it gets little processor time. Locks have no queue, so a request that fits the current holders passes a waiter.

**Expected failure.** `KnownTransactionIssuesTest.sharedAdvisoryLockQueuesBehindAnExclusiveWaiter`. The other forms need minutes of saturation or contention, and have no test.
