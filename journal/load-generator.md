# The load generator

## Problem

`freight` has to measure a 10 ms p99 from about 3,000 sessions, on the cores that the servers use, and has to detect
wrong answers at a size where a serial replay is too slow.

## Scheduling

Considered: a Poisson schedule per session. At 2.4 requests/s per session and 5 ms latency, 1.2% of the requests would
queue behind their own session, which alone moves the p99. It also penalizes a server with few sessions. A dispatcher
thread with a queue avoids that, but adds a hand-off to every request.

Chosen: sessions share one atomic counter of intended send times. An idle session claims the next time and sleeps until
it. This is a FIFO pool with Poisson arrivals and no dispatcher.

## Threads

About 12,600 requests/s against one PostgreSQL server, 32 virtual cores shared with other jobs, one run each:

| Variant | Generator cores | Wake-up delay p99, ms | Read p99, ms |
|---|---|---|---|
| Virtual threads, 32 carriers (the default) | 4.70 | 1.07 | 2.77 |
| 4 carriers | 2.57 | 0.71 | 1.74 |
| 4 carriers, `jdk.pollerMode=1` | 2.76 | 0.81 | 1.84 |
| 4 carriers, ZGC | 2.70 | 0.83 | 2.02 |
| 3 carriers | 2.24 | 0.57 | 1.41 |
| 2 carriers | 2.08 | 0.61 | 1.85 |
| One platform thread per session | 2.22 | 0.78 | 1.54 |

The guess was that platform threads would be much cheaper, with two wake-ups per request instead of about five. They were
not. More than half of the time is in the kernel, and the timer thread alone uses 0.46 cores: waking an idle virtual core
is what costs. The generator now uses one carrier per 5,000 requests/s. Rounding send times to a coarser tick would save
more, but would add that tick to every latency.

## Verifying without a replay

A sum of versions against a sum of row counts misses a write that lands on the wrong row, and two errors that cancel.
Instead the dataset makes truck membership, delivered status and hold membership functions of the id, and every write
increments `version`. The client then knows each shipment's exact version range at every instant, for 12 bytes a row.

A sweep against writers that only change `reason` deletes the same rows whether or not its change set is stale. So one
hold update in four renews `created_at`, and the survivors must be exactly the renewed holds.

Expiry by wall clock would delete most of the preloaded events at the start of a run that begins some minutes after the
load. `recorded_at` is therefore a function of the event id.
