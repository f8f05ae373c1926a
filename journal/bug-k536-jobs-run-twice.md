# K536: a queue's jobs ran twice without a failure

**Found by** the independent tester that built an application from the manual, a model. It also found K581, the 40001 of a poll that had returned nothing.

**Symptom.** An orderly stop of the leader gave each running job to a second consumer. With overlapping producers, 42 of 302 jobs got 40001 at COMMIT, after their work was done.

**Cause.** Row locks were only in the leader's memory. And COMMIT validated the claim's LIMIT against jobs that committed later, which no order of a queue prevents.

**Fix of the first.** For 1.5 s a new sequencer grants no row lock, and answers renewals with a request to reclaim. Each gateway then sends the confirmed locks of its transactions.
A reclaimed lease counts as a lost one at the commit, so the lock history remains the guarantee. This starts at cluster version 0.6.

| Option | Verdict |
|---|---|
| Log the lock table before a handover | Rejected unbuilt. It makes nobody wait, but needs a stored format, must stop grants until the transfer ends, and does not help after a crash |
| Reclaim from the new leader (chosen) | One new message, and it covers crashes too |

**Fix of the second.** If a query with `SKIP LOCKED` reads nothing but its locked rows, COMMIT requires only that those are unchanged. A filter for the returned rows would also cover joins,
but each partition would then scan its whole queue to fill the LIMIT, so that was not built. Writes are validated as before.

The history checker excuses one more kind of omitted row: one that was added by a commit which no client had received when the claim was sent.

**What remains.** A claim that reads a second table, follows another statement or does not fill its LIMIT is validated whole; `KnownTransactionIssuesTest.claimWithASubqueryCommitsAfterAJobWithALowerIdHasArrived` is the expected failure. A transaction with over 16,384 locks reclaims none.
An empty poll still gets 40001 if a job arrives.

**Failed attempt.** The first version exempted every such query. A tester of the fix, a model, showed that a claim at an old snapshot then omitted a committed job (K855), and that two
empty claims could both insert the missing row (K856). The exemption now needs a snapshot from during the query, and a full result.

**Cost.** Locking clauses wait for 1.5 s after each change of leader, even with `NOWAIT` or a shorter `lock_timeout`. Other statements do not.

**Tests.** `LockSimulationTest.locksOutlastAChangeOfLeader`, with the planted bug `row-lock-granted-during-recovery`; `LockingClauseTest.lockOutlastsAnOrderlyStopOfTheLeader` and
`commitValidatesOnlyTheRowsThatAClaimHasReturned`, which replaces a test that expected the 40001; and `HistoryCheckerTest.claimMayOmitOnlyARowThatArrivedAfterItWasSent`.

**K581 stays open for claims.** An empty claim is validated, because two of them could otherwise both insert (K856). A block that writes nothing needs no such validation. `KnownTransactionIssuesTest` has the expected failure.

**Other changed tests.** `LockFailoverTest` expected a surviving gateway to lose its locks with the leader; it now pauses that gateway after the change, and keeps its assertions. `LockSimulationTest` waited for one lease before it required free rows, and failed for one seed; it now first waits for the longest delay of a request, which can start a lease.
