# Suspected stalls of commits

A model read the code for each of these suspicions. Only the first was run on a cluster, as were those of the second table.

| Suspicion | What the code shows |
|---|---|
| A leader change between the two steps of ADD UNIQUE or CREATE TABLE AS gives a wrong answer | Not reproduced. The pending table is empty until one log entry fills it and changes the catalog, and a new leader makes that request catch up. In 18 rounds the leader was killed or paused at a random time during both statements, beside an INSERT that was a duplicate in half of them. Every constraint and copy was exact |
| `QueueHeadCache.addRefill` sorts outside the fold budget | It does not sort: `QueueHeadReader` does so on the gateway. The sequencer copies a list of at most 1 MB of rows |
| Requests wait 62 to 163 s | The original runs were not traced, but two causes were found: [K340](bug-k340-retries-keep-obsolete-reads.md) and [K341](bug-k341-slow-waiter-loses-reservation.md). A statement that waits for a reservation of a range tries every 100 ms for up to 1,000 mismatches, which would give such durations |

The independent tester of the core, a model, ran these once each on eb34ab80, with three nodes on four cores.

| Suspicion | Result |
|---|---|
| Reads of a join view are slow after a sweep | Reproduced, with exact rows. After a sweep of 5 million rows beside 60 writers, the first reads of the whole view took 36 and 37 s, which is the documented wait for maintenance and then the evaluation. Reads by key took 0.02 to 4.7 s. The tester also found K422, a wait of 30 s without any lag |
| A sweep of 7.2 million rows exhausts a heap of 256 MiB | Not reproduced. With one index and 60 writers it took 41 s, and all 25,832 increments were present |
| Reads of `freight` never catch up after a cold start | Not reproduced at scale 0.03 with 10 reads per correction: their median rose to 9.4 s, and was 2 ms after 31 s. The original scale was not run |
