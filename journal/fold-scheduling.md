# Scheduling folds

## Problem

An UPDATE of an unrelated table had a p99 of 1.6 s beside saturated `guard_join_large` or `settle_with_max`. There were two causes.

- The sequencer served requests in arrival order. At 100 to 150 µs per fold, 512 sessions put about 70 ms of work ahead of every commit.
- The generator turned that into seconds. Its probe had 8 sessions for 200 statements/s, so any latency above 40 ms became a growing backlog.
  It now has 40. With that change alone the old sequencer gives the figures under "Before".

Admission control was not a cause: point statements have their own pool, and no run came near its 1,024 permits.

## Options

| Option | Verdict |
|---|---|
| Limit the requests of one plan in flight on each gateway | Not built. The right limit depends on the number of gateways, the round trip and the conflict rate, which only the sequencer sees together |
| A smaller fold budget | Not built. It turns folds into reservations, which cost a round trip each |
| Evaluate on other threads, and check the tail again afterwards | Not built. The requests that saturate the thread are those of the hottest groups, which conflict again within the hand-off |
| Two classes: without a conflict, and with one | Not enough: a conflicting point UPDATE would wait behind the expensive folds |
| **Conflict-free commits at once, and fair queueing of folds by plan** | Chosen. Service is counted in the steps of the budgets, so the sequencer stays deterministic |

A fold runs at once while the slice has steps left and nothing waits, so an unloaded sequencer queues nothing. Commits that resume from a reservation do not enter the queue,
because a new reservation could overtake them there for ever. They have the first claim on a slice instead, and the queue gets at least one fold of it.

## Results

Three nodes, 1 million parcels, 512 sessions, 3 s after 2 s of warm-up, on a 32-vCPU machine without other work. The versions alternated, and all runs verified. The host was busy in the first run of
the old code and the third of the new. "After" also has the changes of [claims](claims.md), of [the thread's cost](sequencer-throughput.md#a-second-round) and of the gateways' view reads, so the rates are not this change's alone.

| Shape | Before: per s | Its p99, ms | Probe's p99, ms | After: per s | Its p99, ms | Probe's p99, ms |
|---|---|---|---|---|---|---|
| `guard_join_large` | 2,564, 6,342, 5,653 | 688, 141, 206 | 1,622, 136, 189 | 9,521, 7,280, 5,806 | 229, 264, 281 | 16, 13, 19 |
| `settle_with_max` | 5,448, 7,429, 5,135 | 893, 840, 913 | 315, 89, 105 | 6,645, 5,937, 5,260 | 123, 175, 193 | 13, 14, 12 |
| `claim_task` | 6,454, 7,703, 5,333 | 381, 231, 342 | 75, 44, 72 | 10,512, 10,200, 8,160 | 78, 67, 88 | 9, 10, 15 |
| `claim_sightings` | 8,484, 8,524, 6,282 | 807, 766, 1,057 | 41, 40, 51 | 13,371, 12,216, 11,212 | 420, 385, 420 | 32, 23, 26 |
| `guard_not_exists`, on cold JVMs | 2,552, 15,217, 15,198 | 1,810, 106, 95 | 2,196, 1,532, 142 | 34,302, 32,699, 13,549 | 48, 48, 149 | 51, 55, 983 |
| Mix of these five | 7,988, 8,657, 7,699 | 455, 373, 391 | 91, 71, 96 | 11,083, 9,063, 7,109 | 281, 389, 422 | 13, 16, 30 |

At half of its highest rate, the probe's p99 was 6.7, 5.9 and 5.8 ms beside `guard_join_large`, and 8.9, 7.6 and 9.1 ms beside `claim_task`. The other shapes were not measured at half rate.

## What it costs, and what is left

- The p99 of `guard_join_large` itself rose, while its median fell from about 80 to 9 ms. Its requests without a conflict now pass, so more of the 512 sessions wait in the queue.
- The rates of `guard_join_large`, `settle_with_max` and `claim_task` are limited by this thread, which evaluates a whole dataflow for each conflict. For `guard_join_large`, 40% of a fold is that
  dataflow, a third of which compares the 250 keys of a read; 20% decodes the carried reads, and 27% selects and applies the changes. The updates that match are a few rows, or by estimate 2 µs of work.
  Closing that gap needs operator state that outlives one request.
- Where the whole machine is saturated, as by `guard_not_exists`, the probe waits in the event loops like any other statement. Their run queues have no priorities.
