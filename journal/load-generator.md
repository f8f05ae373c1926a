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

## CPU time per request

The generator shares its cores with the cluster. With 4,500 sessions and 6,500 requests/s, `perf` put 54% of its time in the kernel. Of the session threads' time,
context switches took 13% and `futex_wake` 11%; no Java method had more than 1.4%. Linux 6.17 and later give a process a private futex hash table, here of 128 slots,
so each wake-up scanned about 35 sleeping threads. The guesses that the shared histograms, the schedule's counter or formatting mattered were wrong at this rate.

The variants alternated in one JVM, for 2 s each, with 4,000 sessions against one 0.4.0 node on the same 4 vCPUs. The machine was overloaded by other jobs, so no latency
was compared, and steal was not recorded per run. Figures are the threads' CPU time in µs per request.

| Variant | Reads at 8,000/s, first series | Second series | Corrections at 1,500/s | Reads at 20,000/s, cores saturated |
|---|---|---|---|---|
| Before | 114, 95, 115 | 111, 96, 79, 90 | 165, 152, 164 | 96, 76, 73 |
| **16,384 futex slots** | 97, 89, 92 | 90, 76, 66, 76 | 147, 145, 125 | 77, 92, 80 |
| **That, and statements kept open** | | 83, 72, 61, 60 | 124, 118 | 89, 87, 90 |
| At most 96 threads wait for arrivals, and take the sessions in turn | 124, 117, 117 | | | |
| That, with the futex slots | 96, 97, 88 | | | |
| That, with open statements too | 88, 85, 86 | | | 70, 85, 81 |
| Only 96 sessions, with the futex slots | 75, 87, 87 | | | |
| One event loop runs pgJDBC in continuations | | | | 33, 36, 36 |
| That, with open statements | | | | 32, 36, 33 |

Chosen: the two in bold. The futex slots save 17% of a read and 13% of a correction, and open statements 10% and 17% of the rest. Neither gained when the cores were
saturated. `workload run capacity` at 1,200 corrections/s, alternating, used 1.21, 1.23 and 1.05 cores before (steal 2.3, 2.2 and 0.0 of 32) and 1.08, 0.98 and 1.15 after
(0.9, 0.4 and 0.8): 8% less on average, which is within that noise. Fewer waiting threads gained too little for their code.

An ingest batch of 200 events took 1.2, 1.2 and 1.7 ms, or about a quarter of a core at 40,000 events/s, and is unchanged.

Most of the cost is two sleeps per request, for the timer and the socket. The event loop shares one sleep of 50 µs among all requests, and is 2.4 times cheaper with the same driver,
statements and checks. [load-generator-prototypes.patch](load-generator-prototypes.patch) has the variants and the benchmark.

## Event loops

The prototype had no socket timeout, failover or TLS. `ClientLoop` runs virtual threads instead of its continuations, so that backoff, locks and the driver block as before, and `LoopSocket` sits
below the JDK's TLS socket. Three choices:

- **The loop polls, and never blocks in the selector.** A selector's timeout has a resolution of 1 ms, which would be part of every latency. Polling also spares the server's `send` the wake-up of a client thread, which had cost the gateways about one core of 22.
- **Ingest and pipelines keep their threads.** A batch takes 1.2 ms to prepare, and nothing preempts it.
- **The driver logs in on its own thread.** A zone's loss causes hundreds of logins on each loop.

The cost: a loop gets one thread's share of an oversubscribed machine. At a load average of 190 on 32 cores, 28,000 requests/s used 1.6 and 1.7 cores instead of 3.1 and 3.1, but two loops fell behind, with a median of 0.4 to 1.4 s for reads
against 40 ms. There is now a loop for every 10,000 requests/s instead of 15,000.

Alternating on four shared cores, 8,500 requests/s used 0.67, 0.60 and 0.61 cores instead of 0.89, 0.65 and 0.81. The reads' median was 0.70, 0.45 and 0.54 ms instead of 1.44, 0.59 and 1.06, and their p99 6.0, 3.3 and 3.5 instead of 24, 2.5 and 6.1; steal was at most 0.24 cores.
At that rate polling takes much of the gain. The two were not compared on a quiet machine.

## Several generators

The trucks were dealt out by their id, so one of 12 generators had 1.5 times the average requests, and the most loaded network. `TruckShare` balances them on a sample of the keys.

When a zone lost power, the longest correction took 4.2 s with a socket timeout of 2 s: closing a TLS socket waits for the timeout again. `LoopSocket` closes itself at a timeout. Each further dead host costs a connect timeout of 3 s, so
sessions share which hosts have timed out. The first version of that never cleared an entry before 10 s, also for a healthy gateway that had been slow during the election. That is probably why one ended with 336 sessions and another with 1,035.

## Rules and constants at b39bb77a

### Several generators

Give each process the same options. The trucks are divided among them by load, and each sends and checks the requests for its own, so together
they have the rates and the key distribution of one generator. The first also runs the expiry, the sweeps and the hold writers. They
synchronize through the table `freight_messages`, and each prints the combined report. The others learn of a sweep's start and end some
tens of milliseconds late, so a few of their requests count in the neighboring phase.

### Latency

The load is an open loop. Latency runs from the intended send time to the final response, so it includes queueing in
the client, retries and outcome look-ups. A request belongs to the phase in which it was scheduled.

| Phase | Period |
|---|---|
| `warmup` | `--warmup` seconds, not reported |
| `steady` | `--duration` seconds |
| `burst` | `--burst-duration` seconds, and up to 10 more for its backlog |
| `before_sweep` | Backdated holds are reloaded and the hold writers start; in the JSON report only |
| `sweep` | From sending the DELETE to its acknowledgment |
| `after_sweep` | The next `--after-sweep` seconds, with the hold writers still running |
| `filtered_sweep`, `computed_sweep`, `large_update` | The same as `sweep` for the other statements, each with its `after_` phase |

The rows `correction` and `read` each combine their kinds. The report also gives the generator's CPU use, its machine's steal, and how late
its sessions woke up, which is part of every latency. Corrections and reads run on event loops that poll every 0.1 ms, and need idle cores. Requests still in the backlog 10 s after the end are counted as
unsent, and enter the percentiles with the time that they had waited.

A hold writer has one connection, so its backlog and its latency grow for as long as an update takes more than 10 ms.

Every write carries a request id. A retryable error (a refusal) is retried with backoff for up to 120 s, after which the
request counts as abandoned. An unknown outcome is looked up, and the write is sent again only if it did not commit.

### Checks of `freight`

| Check | Fails when |
|---|---|
| `row_count` | A statement changes or returns another number of rows than the dataset implies |
| `stale_version` | A read or RETURNING misses a write that was acknowledged, or seen by any session, before it was sent |
| `excess_version` | A shipment's version exceeds the number of writes sent to it |
| `repeated_version` | Two updates of a shipment return the same version |
| `final_version` | Any shipment's final version differs from its number of acknowledged writes |
| `pipeline_error`, `pipeline_leak`, `pipeline_loss` | A pipeline's error, or its set of committed rows, breaks the transaction rules |
| `sweep_count`, `sweep_skipped`, `sweep_deleted_renewed`, `hold_update` | The sweep does not delete exactly the backdated holds that no writer renewed before it |
| `shipment_count`, `event_count`, `hold_count`, `reroutes`, `expiry` | A table's size or checksum differs from the acknowledged inserts and deletes |
| `view` | A view differs from its recomputation after the run, or a view read is impossible. The join view is compared with the totals of `holds`, and for 200,000 shipments with a join on the client |
| `unexpected_error` | Any other error, or an outcome that cannot be looked up |

On PostgreSQL the count views are summary tables that statement-level triggers maintain in 64 shards, the join view is a
plain view, and a split pipeline has a COMMIT after each UPDATE. Use `--sessions` to stay within `max_connections`.

### `dispatch`

This loads `--parcels` parcels (default 2 million) in trailers, yards and lanes. Sessions then repeat each shape in a closed loop, on
Zipf-distributed yards, and finally a mix of all with equal weights. `--rate` sends that many statements per second instead, and measures
latency from their intended send times.

| Shape | Statement |
|---|---|
| `update_point`, `upsert` | One row by primary key |
| `update_from_join` | An UPDATE through two indexes that reads 40 rows and changes 4 |
| `guard_subquery_sum`, `guard_not_exists` | An UPDATE that first checks a trailer's weight, or that a door is free |
| `guard_join_sum`, `guard_join_max`, `guard_join_large` | An UPDATE that reads an aggregate view of a join, with 100, 100 and 5,000 rows in a group |
| `settle_balance`, `settle_with_max` | An INSERT of what two aggregate views leave open |
| `claim_sightings`, `claim_task` | A claim by anti-join, and by `ORDER BY ... LIMIT 1` on one queue |
| `read_sum_view`, `read_minmax_view`, `read_join_view` | One group of a view |

Other sessions write `--input-rate` rows per second to the inputs of the views and claims, and *probe* an unrelated table with 200 UPDATEs
per second, whose p99 is reported. After each run the tables must have changed by exactly the acknowledged row counts. At the end no guard may
have been exceeded, nothing may be claimed twice, and each view must equal its definition. On PostgreSQL the views are plain, and a mix runs at
SERIALIZABLE if one of its guards needs that.

### `large`

A *rollup* is an `INSERT ... SELECT` that joins all parcels to their trailers and groups them: by `driver` into a quarter as many groups, by `yard`
into 5,000, or by `region`, through a second join, into 100. Each runs alone, and then beside `--ingest-rate` new parcels per second and
`--small-rate` small `INSERT ... SELECT`s that read one group of a view of the same join. Last, `--overlapping` UPDATEs with a join change the
same tenth of the parcels, in sequence and at once.

A rollup must equal a checksum that needs no join, under ingest at its commit timestamp; on PostgreSQL only the idle one is checked. The tables must
have changed by exactly the acknowledged row counts. `compare --parts large` runs all of this on both servers.
