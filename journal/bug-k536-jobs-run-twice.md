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

**Fix of the second.** `Claims` validates the returned rows instead of the query. If the query reads nothing but its locked rows, COMMIT requires only that those are unchanged. Writes are validated as before.

| Claim | Rule |
|---|---|
| With a join, a subquery, `FOR KEY SHARE` or an earlier write of its table | The planner makes a second plan of the whole statement, restricted to the locked keys, and COMMIT validates that. It reads by key. A filter on lock ids would have made each partition scan its whole queue |
| After another statement | It moves the snapshot first, so no committed job counts as skipped (K855). If an earlier result has changed, the 40001 comes before the job runs |
| Below its LIMIT | It also says that no other row exists. COMMIT validates that if the transaction writes (K856, K930) |

A block that has written and locked nothing is serializable at its snapshot, so it commits also if its validation fails (K581).
At first that included a block whose writes were rolled back to a savepoint. Its COMMIT then reported no timestamp, which the history checker refused, so such a block is validated like any write.

The history checker excuses one more kind of omitted row: one that was added by a commit which no client had received when the claim was sent.

**What remains.** A consumer whose claim is below its LIMIT, or has none, gets 40001 if it writes and another job has arrived. That cannot be told from a write that depends on the absence of that job,
so serializability wins. A statement with several clauses that skip rows, or one beside a large open cursor, is validated whole. A transaction with over 16,384 locks reclaims none.

**No design removes that and stays serializable.** Let job 1 be queued, and no other session hold a lock.

1. C claims with LIMIT 5, and receives job 1 alone.
2. P inserts job 2 and commits. It reads nothing, and a write never waits for a lock.
3. R counts two jobs.
4. C deletes job 1, and sends COMMIT.

C precedes P, because it missed job 2. P precedes R, which saw job 2. R precedes C, because it saw job 1. That is a cycle, and P and R have been answered, so only C can fail.
The server cannot wait to see whether there is an R. C's timestamp must be above P's, so a query with `AS OF`, a subscription or the change feed can play R after C has committed.

| Design | Why not |
|---|---|
| Order C before P, unless C's other reads or writes order it after P | C has no other read, and writes only its locked row. If R stores its count, the three writing transactions form the cycle, so not even the writes stay serializable |
| Also exempt C only if P was a blind write | P is blind here |
| Keep the reads of every commit, and fail C only if one has read what C writes | It keeps the writes serializable, but still fails C whenever R writes, and a query or the feed still sees a state that no order has. The sequencer would retain the reads of all commits for as long as a job runs. Not built |
| Make P wait for C | Writes take no locks, and a producer would wait for every running job |
| Count job 2 as skipped | That was built, and allowed write skew (K856, K930) |

PostgreSQL 18 at SERIALIZABLE, which keeps such reads, was run on this history. C commits without R, and gets 40001 with R as a query or as a write.
A claim that fills its LIMIT is exempt because it asserts no absence of further rows: the manual defines a later row as skipped.

**Failed attempt.** The first version exempted every such query. A tester of the fix, a model, showed that a claim at an old snapshot then omitted a committed job (K855), and that two
empty claims could both insert the missing row (K856).
The second version validated a claim below its LIMIT only if the transaction inserted into the queue or had claimed nothing, which allowed write skew (K930). It also lost an update (K931).

**Cost.** Locking clauses wait for 1.5 s after each change of leader, even with `NOWAIT` or a shorter `lock_timeout`. Other statements do not. A claim with a join runs its restricted plan too, and one after another statement takes a request to the leader and a catch-up.

**Tests.** `LockSimulationTest.locksOutlastAChangeOfLeader`, with the planted bug `row-lock-granted-during-recovery`; `LockingClauseTest.lockOutlastsAnOrderlyStopOfTheLeader` and
`commitValidatesOnlyTheRowsThatAClaimHasReturned`, which replaces a test that expected the 40001, with `pollFindsAJobAfterAnEmptyClaim`, `claimAfterAStatementSeesTheJobsThatHaveCommittedSince` and `validationOfAClaimWithAJoinDoesNotScanTheQueue`; and `HistoryCheckerTest.claimMayOmitOnlyARowThatArrivedAfterItWasSent`.
`KnownTransactionIssuesTest.consumerBelowItsLimitCommitsAfterAnotherJobHasArrived` shows what remains, and `ClaimSerializabilityTest.consumerBelowItsLimitCannotCommitAfterAnotherTransactionHasSeenBothJobs` why.

**Other changed tests.** `LockFailoverTest` expected a surviving gateway to lose its locks with the leader; it now pauses that gateway after the change, and keeps its assertions. `LockSimulationTest` waited for one lease before it required free rows, and failed for one seed; it now first waits for the longest delay of a request, which can start a lease. It now also accepts a COMMIT without a timestamp, if the transaction holds no row.
