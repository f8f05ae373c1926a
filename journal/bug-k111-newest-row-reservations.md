# K111: reservations of the newest row hold up all inserts

**Found by** a model that read the code, and reproduced by the fixer of progress, a model.

**Symptom.** On a cluster, writes that read `ORDER BY created_at DESC LIMIT 1` and cannot be folded got a reservation for every execution, without a pause.
In the simulation, two slow sessions of that kind kept 500 inserts from ending within a minute.

**Cause.** `Reservations` exempts the first rows of an order from the 5% limit, because claims from a queue cover only a few rows. But every new row enters
the first rows of a descending order.

**Fix.** Such a reservation that lasts over 50 ms and defers a row that enters it is charged to a token bucket of its table and order.

**Open.** Shorter ones stay unlimited, like those of keys, so each insert can wait 50 ms. Four sessions took 87 of them per second, and the inserts' median
latency was 10.7 ms, against 11.7 ms beside a folded statement. Limiting them would slow such statements about twentyfold, as in K59.

**Cost.** Slow statements of that kind queue under ingest: one ran 7 times in 10 s instead of 29.

**Test.** `CommitScenarioTest.slowWritesThatReadTheNewestRowLeaveMostTimeToInserts`. Its sibling for fast writes is expected to fail.
