# An operator's day, and batches of upserts, on 15 machines

## Method

`freight` with 610 million rows, 400,000 events/s and 6,000 corrections/s ran on 3 log replicas and 12 workers that were also gateways, from three generators. All were virtual machines of 8 cores, in three zones with TLS, with heaps of 10 GiB.
[The questions](peak-day.md#sixth-run-questions) came first. Each figure is one run, and all four runs verified.

- A separate process on each generator sent 200 `SELECT 1` a second, and one sent 100 updates of holds a second. The generators logged each second's histograms, so a percentile covers all requests that ended during an action.
- Every node ran async-profiler, by processor time and by wall clock. A monitor read `worker_frontier_lag_seconds` three times a second. The later build also had [the patch](where-the-time-goes.patch) that times stages.
- The expiry is one session with a schedule of four DELETEs a second, and its *lag* is how far it is behind that schedule. It grows whenever a DELETE takes over 250 ms, although each deletes all rows that are due.

**The two clusters differ, so compare each column with its own first row.** The first had older processors and a steal of 0.1 cores at the median and 0.7 at most in most actions.
The second had newer ones, and a steal of 0.2 to 1.0 at the median and about 4 on its worst machine, which changed every few minutes. At times that was the leader, a generator or the expiry's gateway.

## The day

Cells are the duration in s, the corrections' p50 / p99 in ms, and then the p99 of `SELECT 1` and of the hold writers, and the expiry's greatest lag in s.

| | 2dce53f4, quiet machines | | | | | 49a6045f, noisy machines | | | | |
|---|---|---|---|---|---|---|---|---|---|---|
| | Took | Correction | `SELECT 1` | Holds | Lag | Took | Correction | `SELECT 1` | Holds | Lag |
| Undisturbed | 60 | 18 / 51 | 20 | 40 | 0.2 | 50 | 24 / 200 | 67 | 146 | 2.4 |
| Count with a filter, 300 million shipments | 9.6 | 18 / 59 | 28 | 48 | 0.2 | 27 | 41 / 210 | 63 | 177 | 7 |
| A new count view of the events, until its first read | 75 | **27 / 112** | 43 | 105 | **31** | 55 | 31 / 153 | 59 | 137 | 17, from 13 |
| `count` and `max` of the events by depot | 19 | 17 / 49 | 20 | 34 | 0.2 | 46 | 18 / 139 | 54 | 83 | 14, falling |
| The same as CREATE TABLE AS | **cancelled at 80** | 16 / 47 | 14 | 46 | 0.5 | 61 | 21 / 160 | 57 | 134 | 10 |
| VALIDATE CONSTRAINT of the holds | **49** | 16 / 47 | 12 | 39 | 0.2 | 12 | 27 / 221 | 79 | 217 | 14, from 9 |
| Undisturbed again | 20 | 16 / 52 | 21 | 44 | 0.2 | 15 | 30 / 156 | 50 | 118 | 17, from 14 |
| Backup | 149 | 17 / 50 | 29 | 55 | 0.3 | 202 | 19 / 175 | 83 | 153 | 19, from 17 |
| A worker is killed, and stays down | 60 | 17 / 183 | 93 | 176 | 0.4 | 60 | 13 / 913 | 57 | 119 | 9 |
| Its partitions are copied to others | 58 | 19 / 88 | 36 | 106 | 1.0 | 130 | 14 / 180 | 70 | 133 | 9 |
| Sweep of 5 million holds | 0.46 | 21 / 117 | 23 | 187 | 0.2 | 0.56 | 15 / 285 | 119 | 614 | 7 |
| After it | 15 | 17 / 40 | 13 | 46 | 0.2 | 10 | 19 / 317 | 153 | **5,505** | 10 |
| UPDATE of 5 million holds | 15.3 | 19 / 49 | 22 | 45 | 0.3 | 15.3 | 17 / 159 | 74 | 383 | 18 |

The last three rows have the 600 hold writers of `freight`, which each send every 100 ms. A scan of the holds took 0.5 and 0.6 s. In the second run the sweep overlapped the end of the copy.

| Finding in the first run | Change |
|---|---|
| A worker fell over 0.5 s behind ten times, seven of them during the build, and by up to 2.6 s. Eight were seen waiting in `awaitLastCheckpoint`, and the other two for a helper thread that was not examined. Where the checkpoint threads were examined, both were syncing. The safepoints of that worker stayed within 25 ms | [Flushes no longer wait for a sync](views-and-stalls-of-workers.md). In the second run no serving replica was over 0.3 s behind |
| The build took the workers from 4.3 to 7.3 busy cores and from 800 to 1,450 layers. Its backlog lifted the limit on all merges | [One order of priority](worker-priorities.md). The workers used 4.6 cores, and scans take longer |
| The expiry took 700 to 850 ms during the build, instead of 110. It waited for the sums of aggregates on two threads | Threads of their own, and [cheaper sums](bulk-aggregate-deltas.md). It completed 3.7 times a second instead of 1.2 to 1.5 |
| CREATE TABLE AS sorted every row on one gateway, and VALIDATE joined on one thread | [Workers reduce extremes for writes](bug-k554-write-of-grouped-maximum.md), and a validation is a parallel query |

## Upserts

96 sessions sent 400,000 rows/s with random keys as `INSERT ... SELECT FROM unnest`, in batches of 1 to 16,000 rows, on a fixed schedule. One key in 21 of an upsert had been sent before. `freight` ran beside them without its own ingest, on the 11 remaining workers.
The table's count and its sum of deliveries matched the acknowledged batches in both runs.

| | 2dce53f4: plain, 50 s | Upserts, 110 s | 49a6045f: plain, 40 s | Upserts, 300 s |
|---|---|---|---|---|
| Rows per second | 400,000 | **310,000** | 400,000 | 400,000 |
| A batch, p50 / p99 in ms | 122 / 414 | 9,000 / 24,000, and growing | 72 / 238 | 234 / 983 |
| Correction | 16 / 50 | 31 / 160 | 10 / 182 | 17 / 199 |
| `SELECT 1` | 3 / 17 | 4 / 42 | 2 / 35 | 4 / 60 |
| A worker's busy cores | 6.0 | 7.1 | 2.3 | 3.0 |
| The ordering thread | 20% | 50% | | 22% |
| Steal, median and worst | 0.1, 0.6 | 0.1, 0.4 | 0.1, 3.4 | 0.5, 3.5 |

Conflicts were not the cause: there were 1.6 mismatches a second. Half of these batches are staged, and each staged commit cost the workers far more than its rows.

| Cost in the first run | Change |
|---|---|
| 1.9 to 2.9 cores of each worker searched for stale commits, also beside plain inserts | [The search costs the stage's own rows](stale-commit-signal.md#small-stages) |
| A validation sorted the stage, so its commit added a layer to each partition, which every look-up then passed | [A small stage goes to the memtables even if it was sorted](views-and-stalls-of-workers.md). Validating it in memory instead was built and dropped, because a checkpoint sorts stages too |
| 0.5 to 0.9 cores compared each key in all layers | [Only the recent layers](catch-up-by-keys.md#comparing-keys-only-in-the-recent-layers) |
| The ordering thread searched every staged commit for every key | One pass over each commit's hashes |

These changes were not measured one by one at this size.

## What these machines add

- **They evict idle file pages while 10 GB are free.** The kernel's `kdamond` runs there. Nine of twelve workers had 150 to 1,400 major faults a second, and then ran look-ups on a pool instead of their event loops.
- **They stop their network when page cache is freed.** With no Tidemark process on the machine, a round trip took 34 and 53 ms in the seconds after a file of 500 MB was deleted, and at most 10 ms when idle.
  Deleting the backup of 12 GB stalled one generator for 150 to 300 ms every few seconds. That spoiled the first run's row for the killed worker; its undisturbed seconds had a p99 of 31 to 48 ms. The first guess had been the gateways' attempts to reconnect.
- **Steal decides the p99.** It moves between machines, so choosing them by a probe helps for only a few minutes.

## What stands in the way

- **The expiry misses its 5 s on noisy machines, also with no action beside it.** A DELETE is six or more rounds in a row, of which the count waits for the slowest of the workers that it asks. There it completed three times a second.
  Its count took 9 ms at the median on a quiet worker and 19 to 23 on a starved one, and its preparation 29 to 45 against 63 to 67. The later build was not run on quiet machines.
- **Hold writers fall behind on a starved gateway.** Each has one connection and sends every 100 ms, so it queues once its latency exceeds that. After the second sweep one gateway had 4.7 cores of steal, and the writers' median stayed at 16 ms.
  That this gateway had the slow writers is likely, but was not recorded. The first sweep's 187 ms came two seconds after the writers had connected.
- **The p99 of 913 ms in the minute after the second kill** was not traced.
