# K552: writes that do not finish pile up and starve other statements

**Found by** the run at full scale, by a model.

**Symptom.** Four minutes after an ingest had ended, 710 of its upserts still ran. A `count(*)` of another table took 298 s. While a worker was rebuilt, the expiry of events fell 150 s behind.

**Cause, on the gateway.** A write outside BEGIN ran to its end after a disconnect, and 1,024 large writes could catch up at once, each slowing the others down. DDL ran outside the session's execution, so `tidemark.statements` showed none of its work.

**Fix.** [A queue](large-write-queue.md) bounds the large writes. A disconnect ends a write that has not committed 1 s later, or 5 s for one by primary key. It ends the whole session,
because a cancellation alone would let later pipelines run that may depend on the write. A commit request that has been sent takes effect wholly or not at all, as after any cancellation. DDL reports its progress.

**Rejected.** Cancelling at once would lose the short writes of clients that close without reading the result, which PostgreSQL and 0.5.0 commit.

**Cost.** A client whose own timeout is shorter than its write never gets that write committed. Its retry used to find the first attempt's commit. A disconnect is noticed late if over 128 KiB of input are unread.

**Tests.** `AbandonedWriteTest`, and `InterruptTest.endsLongWriteOfDisconnectedClientAndSkipsItsLaterInput`.

**Cause, on the workers.** Pages ran in the order of arrival, and the first pages of catch-ups shared their threads with small reads. The expiry queued behind large sorts, and waited for the slowest worker.
[Priorities and fair turns](worker-priorities.md) fix that, and make long scans on a busy worker two to three times as long. `PageSchedulerTest`, `WorkPriorityTest` and `PreparationMajorityTest` show it.

## Open: the round trips of an expiry

A range deletion takes ten round trips in a row: its first page, opening the stage, the claim, the count, the chunk, the preparation, a snapshot, the catch-up, the outcomes and the commit. Expiries of one table wait for each other, so that bounds their rate.
`SlowSweepTest.rangeDeletionTakesFourSequentialRoundTrips` counts them, and is expected to fail.

**Attempt.** [A patch](k552-early-attempt.patch) lets it try to commit before any catch-up, which saves three. On one node, beside one session of inserts, the median DELETE of 20,000 rows took 25 ms instead of 48, without a mismatch.
That is one run each on a machine whose load varied. It was not kept, because the ordering thread must then test all changes since the statement's start: 40,000 for each 100 ms at the full ingest. Its effect on the corrections' p99 must be measured first.
