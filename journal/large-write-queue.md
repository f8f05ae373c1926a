# A queue for large writes

## The problem

After [conflicts followed keys](catch-up-by-keys.md), a backlog of batches still lowered their rate, in two ways. All batches ran at once, each with its rows on the heap, and none finished.
And if batches had a few keys in common, each commit made all others catch up and try again, so the work was quadratic in the backlog.

## The design

| Rule | Reason |
|---|---|
| `LargeWriteQueue` admits a few large writes for each gateway, oldest first | A queued write holds only its input |
| A write waits before its evaluation if its input is large, or if its plan was large the last time. Any other one that cannot be folded waits before its first catch-up | A short text says nothing about the rows, and small writes must not queue behind large ones |
| Each table has a queue for each of three sizes of batches, and one for scans | Sweeps that take minutes delay no ingest, and writes that do not finish delay no other table |
| A queue that stands still for 1 s stops counting its oldest write. The timeout doubles with each such write, up to 32 s | No cycle through locks, reservations or memory lasts, and nothing has to detect one. Writes that never end grow by two a minute |
| That timeout is at least twice the duration of the queue's last write, and starts at 8 s for batches of 1 MiB, of which half as many run | See the failed attempt below |
| It is 0.1 s while the queue for memory stands still too | The running writes may need the memory of the queued ones |
| A write gives up its permit while it waits for a lock, a lease or an overlapping write, and never holds it while its client is idle | Those waits use no processor |
| A stage waits for the youngest older stage that it conflicts with, also in place of a mismatch, and does not catch up meanwhile if its last catch-up was short | Each commit resumes one successor. It keeps its permit, or the waiters would pile up again |
| The catch-ups before the first attempt end after one with at most 256 updates and no fan-out | A batch repeated them until one was no faster than the last |

## Options that were rejected, without being built

| Option | Why not |
|---|---|
| One limit for all large writes | A few endless sweeps would stop all ingest |
| A time slice after which a write stops counting | Under overload every write outlasts it, so the limit becomes a fixed rate of admissions that may exceed the capacity |
| A wait only before the catch-up | The batches have then built their state, and their snapshots age |

## Measurements

Three nodes on four cores of a machine with a load average of 100 to 260, one run each, so only large ratios count. Sessions sent upserts of 9,000 keys back to back, beside point updates of another table.
The figures are thousands of rows per second in successive 10 s, and the worst p99 of the point updates.

| Keys | Build | 6 sessions | Backlog |
|---|---|---|---|
| Random, disjoint | Before | 22, 29 | 240 sessions: 0, 2, 0; 16 s |
| | The queue | 24, 41 | 240 sessions: 42, 39, 29; 0.25 s |
| Of 20 million, so any two batches have four in common | Before | 31, 30 | 60 sessions: 4, 6, 8; 0.7 s |
| | The queue | 35 | 60 sessions: 26, 20, 22; 0.11 s |
| | And the order of stages | 36, 41 | 60 sessions: 43, 46, 45; 0.06 s |

The rows of the queue include the shorter loop of catch-ups, which was not measured by itself.

A longer run of a later build, with disjoint keys and intervals of 15 s, changed the number of sessions twice. The cores were shared with tests throughout.

| Sessions | 12 | 60 | 3 | 6 | 12 | 60 | 6 |
|---|---|---|---|---|---|---|---|
| Thousands of rows per second | 97 | 99, 93 | 88, 82 | 110 | 106 | 97, 98 | 88, 98 |
| Median latency of a batch, s | 1.1 | 5.3, 5.7 | 0.4, 0.3 | 0.5 | 1.0 | 5.1, 5.7 | 0.9, 0.6 |

Six sessions saturate these cores. Twice as many kept 0.88 and 0.96 of the best interval, and ten times as many 0.84 to 0.90. After each fall of the load, the last batch of the backlog had waited 7 s at most.

**Failed attempt.** At first the timeout ignored how long writes take. Batches of 100,000 keys take 7 s there, so they became overdue, and each further one slowed the others until nine ran on each gateway.
With 1.5 GB for each node, 36 sessions then committed 5, 30 and 5 thousand rows per second in intervals of 20 s, against 50 with 3 sessions. With the present rule it was 35, 45, 60 and 55, against 45.

## Cost

- With long round trips, the limit bounds the rate of batches on one gateway: at most 16 large ones and 128 small ones are in flight.
- A write of many rows can wait for a whole wave of sweeps of its table, or until the queue has stood still.
- Batches with common keys still commit one at a time, because the sequencer cannot fold a stage with a join.

**Tests.** `LargeWriteQueueTest` and `BatchBacklogSimulationTest`. The simulated gateways have a limit of two. The planted bugs are `backlog-*.patch`.
