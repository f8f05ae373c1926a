# K555: validating a foreign key did not finish under full load

**Found by** the run at full scale, by a model.

**Symptom.** VALIDATE CONSTRAINT of 10 million rows was cancelled after 150 s, beside 400,000 events/s and 6,000 corrections/s. On quieter machines it took 48.7 s, where scans of its tables take 10.1 s.

**Causes.** One gateway thread did the whole anti join, because a write used helpers only after many *output* rows. It then caught up on every change of both tables.

Unique indexes and rewrites had another fault, which we found by reading. After a catch-up of more than 262,144 keys, the workers validated the whole stage again. Once that takes over 0.65 s,
an ingest of 400,000 rows/s gives the next catch-up more keys than that, for ever.

**Fixes.**

1. A key that is NOT VALID is already enforced, so no orphan can appear. Outside a transaction, `ViolationCounter` counts the orphans with a parallel query, and the statement then commits only its catalog.
   It neither catches up nor defers a write. If there is an orphan, or any DDL commits meanwhile, the ordinary check runs: that DDL could have dropped the key, inserted an orphan and added the key again.
2. Further keys go to a temporary file, and are validated in slices. The whole stage is validated again only if they are a quarter of it.

At full scale, on disturbed machines, the validation took 11.6 s and the scans 28 s, in one run. With 500,000 children and 4 million parents on four overloaded cores, a validation now took 2.2, 1.8 and 1.3 s, and scans of both tables 0.8, 0.9 and 0.6 s.

**Wrong guess.** We expected the gateway's thread to bound rewrites and unique indexes, and planned to let workers evaluate the changes. A profile of a catch-up on 1.5 million insertions, with three nodes on four shared cores:

| Statement | First evaluation of 1.5 million rows | The catch-up and commit | The gateway's thread, for each row |
|---|---|---|---|
| CREATE UNIQUE INDEX | 5.0 s | 6.1 s | 0.7 µs |
| ALTER TYPE | 4.5 s | 5.2 s | At least 1.2 µs |
| ADD FOREIGN KEY | 11.3 s | 5.9 s | At least 1.6 µs |

The profiles cover the first 4 s. A catch-up stages rows about as fast as the first evaluation, and the workers' sorting bounds both.

**What remains.** A unique index or a rewrite writes every row to three replicas, so it cannot come within three times a scan. ADD FOREIGN KEY without NOT VALID, and a validation that follows another write of its transaction, still catch up on one thread, at 250,000 to 600,000 insertions per second.

**Cost.** A validation that fails, or that meets other DDL, scans twice.

**Tests.** `ConstraintValidationTest` and `CatchUpWorkTest.largeCatchUpValidatesOnlyTheKeysThatItStages`, which fail without their fixes. The planted bug is `validation-survives-ddl.patch`. `KnownScaleIssuesTest.newForeignKeyIgnoresUpdatesOfOtherColumns` shows the catch-up of a new key, and is expected to fail.

## Inside BEGIN, and new keys

**A validation that is the first write of its transaction** now uses the count too. It cannot fall back to the ordinary check at COMMIT, where another plan means 40001, and unrelated DDL must not cause that.
So a key that is NOT VALID has an id, from cluster version 0.6 on, and the count holds for as long as the key has that id. An older key has none, and is checked as before. The planted bug is `validation-ignores-key-id.patch`.

**The check of a new key** is now a count of its orphans, for which workers send each referenced key of a page once. A COMMIT after 500,000 insertions, on one node and busy cores, three runs each:

| Parents | Updates caught up, before; after | Seconds, before; after |
|---|---|---|
| 500 | 500,000; 25,000 to 39,000 | 0.6, 0.7, 1.0; 0.5, 0.6, 0.4 |
| 500,000 | 500,000; 500,000 | 3.6, 3.9, 4.2; 4.5, 4.2, 4.1 |

Distinct keys gain nothing, and may cost a tenth more.

| Rejected, without being built | Why |
|---|---|
| Add the key as NOT VALID first, and drop it if the count fails | Meanwhile it would refuse writes and cascade deletions, for a statement that fails |
| Count again at COMMIT if the catalog has changed | Frequent DDL would starve it |
| Catch up on several threads | Without an index on the child's columns, which is usual under ingest, the join keeps its rows in the state of one thread |
