# One table of reservations

**Problem.** In 0.4.0 five mechanisms deferred commits: reservations of reads and of the catalog, leases of joined rows, the queue of staged commits, and claims.
Each had its own priority rule and timeout, and gateways polled for the end of some. Nothing bounded their combined wait.

**Decision.** Each is a row of `ReservationTable`, with an owner, an age, a scope and a deadline. `CommitScheduler` has the one queue of waiters, and `Sequencer` validates,
schedules and appends. [The manual](../docs/sequencer.md#reservations) states the rules, and `ReservationInvariant` checks them in every simulation of commits.

- Age alone cannot be the priority. Small commits wait in the sequencer for `READS` and for `KEYS`, so a holder of those must not wait for an older stage.
- Statements that do not change each other's reads share a reservation of a range. That made it possible to charge the short reservations of the newest row too ([K111](bug-k111-newest-row-reservations.md)).
- Row locks stay in [their own table](row-locks.md). They defer no commit.

**Wrong guesses.**

- We expected a chain of overlapping reservations to defer a commit without bound. It ends by itself unless the readers also have conflicts of their own, so the first scenario passed without the bound.
- A waiter often needs no reservation of its own, because it commits under that of a holder. Counting grants therefore says little about progress.
- Waiting for the refill of a queue head before a grant serialized statements that cannot be folded. Only a request that needs the refill waits for it now.

**Measurements.** Four cores of a host with a load average of 220 to 350, 15 s a run, two runs each. The runs differ so much that only the first and the fifth row show a clear effect.
Each cell has the commits of the contended statement and its longest wait.

| Load | 0.4.0 | One table |
|---|---|---|
| 1 node, 20 writers, 20 sessions append a row computed from the newest | 1,892, 0.3 s; 1,426, 0.6 s | 526, 2.5 s; 243, 6.1 s |
| The same, 100 sessions copy the newest row | 908, 4.3 s; 1,183, 6.1 s | 2,947, 5.3 s; 373, 15 s |
| The same, 100 sessions read a sum through `format` | 10,587, 1.7 s; 5,326, 2.6 s | 7,802, 2.0 s; 4,283, 3.6 s |
| The same, 100 sessions read a view of many maxima | 2,438, 4.9 s; 1,251, 7.8 s | 2,328, 2.6 s; 181, 19 s |
| 3 nodes, 150 writers, 200 sessions read a sum through `format` | 596, 15 s; 252, 15 s | 1,897, 8.8 s; 1,430, 10 s |
| The same, 200 sessions read 57 maxima | 88 and 112 errors (one run) | 255 and 42 errors; 68 and 132 errors |

The first row is the cost of the 5% limit. The inserts' median latency there was 10 and 12 ms before, and 4 and 12 ms after. The second runs of rows 2 and 4 coincided with
a peak of the host's load, so we repeated them, on one node with 20 writers, at a load average of 100 to 230. The first run of each pair in rows 1 and 3 is on a cold JVM.
Each cell also has the writers' median latency.

| Load | 0.4.0 | One table |
|---|---|---|
| 100 sessions, many maxima | 1,867, 11 s, 48 ms; 5,918, 2.8 s, 31 ms | 1,324, 8.3 s, 41 ms; 5,302, 0.8 s, 26 ms |
| 100 sessions copy the newest row | 3,826, 0.7 s, 6 ms; 2,112, 1.3 s, 11 ms | 14,748, 1.3 s, 29 ms; 12,250, 1.1 s, 21 ms |
| The same, with a pause of 0.4 s | 1,000, 3.7 s, 20 ms; 897, 4.7 s, 37 ms | 971, 11 s, 90 ms; 2,925, 1.2 s, 14 ms |
| 4 sessions copy the newest row | 1,068, 0.4 s, 19 ms | 1,215, 0.7 s, 4 ms |

The collapse did not recur. The inserts are slower in row 2, probably because four to six times as many statements share the cores and the client's process.

**A changed test.** `CommitScenarioTest.writesThatReadTheNewestRowLeaveMostTimeToInserts` allowed 25 reservations, and got 33 with a worker delay of 1 ms, because shorter
reservations fit more often into the limiter's burst. For that parameter the bound was replaced by one on the inserts' delay, which all parameters now have. An independent reviewer,
a model, found the old bound wrong, but the new one slightly weaker: it admits about 35 reservations. As the reviewer proposed, that case is now also capped at 33.

**Rejected.** On saturated cores a reservation of 500 ms uses up 10 s of its tables' share, although its first commit often arrives only after 100 to 350 ms. [A patch](reservations-charge-from-first-deferral.patch) charges each table only from
its first deferred commit. The test above then had 43 reservations, so it was not merged, and its effect on a cluster was not measured.

**Open.** [K112](bug-k112-view-with-several-maxima.md) remains for dozens of maxima. [K58](bug-k58-delete-relative-to-maximum.md) is unchanged: a sweep that stores a `max()` under
inserts would need a reservation of the whole table for seconds.
