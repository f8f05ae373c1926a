# K111: reservations of the newest row hold up all inserts

**Found by** a model that read the code, and reproduced by the fixer of progress, a model.

**Symptom.** On a cluster, writes that read `ORDER BY created_at DESC LIMIT 1` and cannot be folded got a reservation for every execution, without a pause.
In the simulation, two slow sessions of that kind kept 500 inserts from ending within a minute.

**Cause.** `Reservations` exempts the first rows of an order from the 5% limit, because claims from a queue cover only a few rows. But every new row enters
the first rows of a descending order.

**Fix.** Such a reservation that lasts over 50 ms and defers a row that enters it is charged to a token bucket of its table and order.

**What remained in 0.4.0.** Shorter ones stayed unlimited, like those of keys, so each insert can wait 50 ms. Four sessions took 87 of them per second, and the inserts' median
latency was 10.7 ms, against 11.7 ms beside a folded statement.

**Failed attempt.** We charged the short ones too, unless the selection was a list of keys. It gave the inserts little, and made statements wait
for half a minute, as in [K112](bug-k112-view-with-several-maxima.md), so it was undone. Three nodes on four busy cores, 20 inserting sessions, one run each:

| Statements | Their longest wait, before and after | The inserts' median, before and after |
|---|---|---|
| 200 sessions copy the newest row | 7.8 s, and a timeout at 30 s | 17 and 13 ms |
| 20 sessions append a row computed from the newest (with K112's limiter of retries) | 0.6 and 6.2 s | 16 and 10 ms |

**Second fix.** Statements of the first kind now [share a reservation](reservations.md), so the short ones are charged too. Those of the second conflict with each other, and get 5% of
the time while they defer inserts.

**Cost.** Slow statements of that kind queue under ingest: one ran 7 times in 10 s instead of 29.

**Test.** `CommitScenarioTest.writesThatReadTheNewestRowLeaveMostTimeToInserts`.
It first allowed at most 25 reservations beside 500 inserts. The limiter bounds their time, not their number, and once first rows were no longer read as bulk work there were 33 with the shortest worker delay. The two longer delays keep that bound.
All three now compare the simulated time of the same inserts with and without the readers, and allow 15% more; they take 14, 12 and 5% more. Without the limiter the inserts take 3.6 times as long.
