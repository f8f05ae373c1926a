# One table of reservations

**Problem.** In 0.4.0 five mechanisms deferred commits: reservations of reads and of the catalog, leases of joined rows, the queue of staged commits, and claims.
Each had its own priority rule and timeout, and gateways polled for the end of some. Nothing bounded their combined wait.

**Decision.** Each is a row of `ReservationTable`, with an owner, an age, a scope and a deadline. `CommitScheduler` has the one queue of waiters, and `Sequencer` validates,
schedules and appends. [The manual](../docs/commit-path.md#reservations) states the rules, and `ReservationInvariant` checks them in every simulation of commits.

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

## Rules and constants at b39bb77a

### Kinds and rules

`Sequencer` validates a request, lets `CommitScheduler` defer it, folds it and appends it. Every reason to defer a commit is a row of the
`ReservationTable`, with an owner, an age, a scope and a deadline. No result depends on one, and a new leader starts without them.

| Kind | Protects | Defers | Deadline | The other commit waits |
|---|---|---|---|---|
| `READS` | A read set, for one catch-up | Commits that change it | 500 ms | In the sequencer |
| `CATALOG` | The catalog version | DDL | 500 ms | In the sequencer |
| `KEYS` | Joined rows of a large write | Commits of those rows | 45 s, and 2 s without a renewal | On its gateway |
| `STAGE_READS` | The tables that a stage reads | Younger staged commits | 3 s without an attempt or a chunk | On its gateway |
| `CLAIM` | The rows that a stage is changing | The scan of an overlapping write | The same | On its gateway |

A gateway waits with a request that the end of the reservation answers. The simulation checks the first two of these rules after every response:

1. **The oldest commits.** A commit yields to a reservation that covers it, unless it holds an older one. `READS` and `KEYS` count as older than the other kinds, because small commits wait for them.
2. **Every wait is bounded.** A commit waits in the sequencer for 1 s at most: nothing is granted while one has waited for 500 ms. A request that needs a reservation itself gets a response within 2.5 s.
3. **Nothing amounts to a table lock.** Reservations of a range, a table or the first rows of an order defer commits for at most 5% of the time, after a burst of 200 ms. The oldest waiter gets the next one.
   Small statements that do not change each other's reads share it.

Statements that conflict with each other get their reservations one by one. When the holder of keys or of a queue head commits, the oldest of them succeeds it ahead of the deferred commits,
and once a holder commits no change, all succeed it together. Concurrent claims by anti-join, of which only the first has anything to claim, thus finish in three round trips.

### Timeouts and leases

A statement that gets a mismatch asks for a **reservation**: the sequencer defers the commits that match its read set, and no others, until its
next attempt, normally for a few milliseconds. The sequencer has the rules and the bounds.

- Its timeout follows the statement's last catch-up, doubles with each further reservation, and is at most 500 ms. A statement whose catch-up is slower first tries without one.
- After 24 reservations, or 1,000 mismatches, the statement fails with 40001. So does a large one whose catch-ups keep outlasting a reservation without getting shorter.

DDL that leaves a statement's plan as it is costs it two or three round trips, and no evaluation. That also holds for DDL that reads rows, such as
`CREATE UNIQUE INDEX`. After the third time, the statement reserves the catalog.

When a joined row changes, a write evaluates only the matches that lie between the old and the new value of a comparison, such as
`h.created_at < d.scanned_at - interval '6 hours'` or `d.scanned_at - h.created_at > interval '6 hours'`. The same holds for a subquery's result.
For this, the first change of a join key reads and sorts its matches once. A change costs all its matches if the value is used in another way, as in
`SET checked_at = d.scanned_at`, in a function of both rows, or above a further join.

If such catch-ups are too slow for a reservation, the statement takes a **lease**, a long reservation, on the joined rows that others keep updating, by primary key. Their
writers wait until it commits, normally for one such catch-up, and hold no permit of their gateway meanwhile. Reads, and small writes of other rows, continue.
A large write waits if a leased key lies between its least and greatest key.

- The candidates are the rows that pass the filter of a joined scan. If that scan is the join's whole input, their join key must also have more than four matches.
- The statement takes the lease only once three quarters of the joined rows that changed during a catch-up had changed during an earlier one. Below an aggregate, a LIMIT or a materialized view, all of them must have.
- A lease holds about 36,000 keys at most. It ends after 5 s plus four times that catch-up, after 45 s at the latest, or 2 s after its gateway last renewed it. It also ends once too many other rows change. A statement takes at most two.
- There is no lease for a value that inserts change, such as `max(created_at)`, for a catch-up of over 30 s, or for `CREATE TABLE AS`. Such a statement can get 40001, which is a known issue.
