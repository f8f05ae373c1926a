# Suspected stalls of commits

A model read the code for each of these suspicions. None was run on a cluster, and none is fixed.

| Suspicion | What the code shows |
|---|---|
| Ranges of `ORDER BY ... DESC LIMIT` escape the 5% limit on reservations | Likely. `Reservations.isQueueHead` exempts every ordered prefix, also one that all new rows enter. Only statements that cannot be folded reserve repeatedly, and deferred commits resume between reservations. A fix could charge a prefix that defers a row entering it to a separate token bucket, which would slow such statements |
| `QueueHeadCache.addRefill` sorts outside the fold budget | It does not sort: `QueueHeadReader` does so on the gateway. The sequencer copies a list of at most 1 MB of rows |
| COMMIT of 20,000 UPDATEs by index does not end | Likely. `Overlay.selectUpdates` tests all changes of the table for each read that is not by primary key, which is quadratic. It needs an index by the read's columns |
| Requests wait 62 to 163 s | Not traced. A statement that waits for a reservation of a range tries every 100 ms for up to 1,000 mismatches, which would give such durations |
