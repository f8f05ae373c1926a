# K531: a resubmission ran its queries again, and contradicted its commit

**Found by** three independent testers, all models: those of an application, of clients' records and of suspected losses.

**Symptom.** "Assign the truck if it is free" was resubmitted, saw its own write, and reported a refusal. A resubmitted `setval('s', nextval('s') + 99)` returned a value that was never set, and a claim returned another job.
Two overlapping submissions both got COMMIT, although one had read an outdated price. A resubmission without its rolled-back block got that block's row count.

**Cause.** Only writes and COMMIT consulted the outcome.

| Option | Why not |
|---|---|
| Record every query's rows in the outcome | Every request would pay log and disk space for what few resubmit, and large results would still be missing |
| TM001 at every query | Correct, but a request that checks and then writes would never get its results, and an interactive chain could not resume |
| Run the writes again in the past, for a query between two of them | It fails for identity columns, `now()` and COPY, which most such writes have, and would be a second evaluation path |

**Fix.** The first query under an id looks it up, as the first write did, and again if a lock moves the snapshot. COMMIT has validated each result at its timestamp T. So `ResubmittedQueries` reads at T - 1 before the first write, and at T
after the last. Whatever those states do not determine gets TM001. System catalogs have no past, and drivers query them on each new connection, so such a query runs unless the outcome may be that of DDL.

- The error is deferred, so that the rest of the pipeline is still compared and its later transactions run. The first version threw it at once, and the simulation showed a different request getting TM001 instead of TM002.
  Inside a savepoint it is thrown, because the first submission may have failed there and skipped what follows.
- The simulation also showed that a query can precede the assignment of the id. Nothing can protect that query, so the writes after it get TM001.
- A submission that has answered a query records its identity in the outcome, and gets TM001 if another one commits. So does a `setval` with computed arguments.
- A write that a rolled-back block and the commit both contain, with different row counts, gets TM001 unless ROLLBACK is next in its pipeline. The messages of a whole and of a partial resubmission are equal up to there, so no rule can answer both.

**Cost for requests that are not resubmitted.** A request without a query has none. A block whose writes are answered before COMMIT does the same look-up as before, only earlier.
Any other transaction with a query under an id does one more read by key, as does a lock that moves the snapshot. `nextval` or `now()` before the first table adds one request to the leader and one read.

**Limit.** If another request reuses an id and waits for the result of an unrepeatable first query, it gets TM001, because no digest covers queries.

**Tests.** `ResubmittedQueryTest`, with 100 random blocks. The oracle of `PipelineSimulationTest` and the history checker now compare the queries of resubmissions too. The planted bug is `outcome-query-sees-own-commit`.
