# Suspected stalls of commits

A model read the code for each of these suspicions. Only the first was run on a cluster.

| Suspicion | What the code shows |
|---|---|
| A leader change between the two steps of ADD UNIQUE or CREATE TABLE AS gives a wrong answer | Not reproduced. The pending table is empty until one log entry fills it and changes the catalog, and a new leader makes that request catch up. In 18 rounds the leader was killed or paused at a random time during both statements, beside an INSERT that was a duplicate in half of them. Every constraint and copy was exact |
| `QueueHeadCache.addRefill` sorts outside the fold budget | It does not sort: `QueueHeadReader` does so on the gateway. The sequencer copies a list of at most 1 MB of rows |
| Requests wait 62 to 163 s | The original runs were not traced, but two causes were found: [K340](bug-k340-retries-keep-obsolete-reads.md) and [K341](bug-k341-slow-waiter-loses-reservation.md). A statement that waits for a reservation of a range tries every 100 ms for up to 1,000 mismatches, which would give such durations |
