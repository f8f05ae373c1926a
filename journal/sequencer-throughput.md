# One sequencer thread, or stripes

## Problem

At full scale the sequencer thread saturated at 48,000 corrections/s and half the ingest (`full-scale.md`). The design asks for
twice the full target from one thread, or else for stripes: payloads in parallel logs and a tail sharded by key.

`SequencerBenchmark` ([method](#capacity-before-release-030)) put the need at 1.68 cores. The thread received decoded object graphs from
other cores, encoded every change twice (for the tail and for the log), read the tail twice per conflict, evaluated a whole pipeline
again for one changed row, and built one outcome row per transaction.

## Roofline

Twice the target is about 1.5 million entries in the tail, 1.1 million probes and 140 MB of log per second. Three copies of those
bytes at 5 GB/s are 0.08 cores. One cache miss of 50 ns per entry and probe is 0.13, and 1 µs for each of the 34,000 folds is 0.03.
These unit costs are assumed, not measured. About a quarter of a core is thus inherent, which argued for cutting overhead before striping.

## Result

Cores of the ordering thread, on an idle 32-vCPU machine whose host had other tenants. Old and new alternated three times, and all three runs
are listed. The old code is f3a59b2, whose sequencer is that of 0.1.0, and the new is 07553f0.

| Load per second | Old | New |
|---|---|---|
| Twice the full target | 1.76, 1.57, 1.68 | 0.63, 0.89, 0.64 |
| 100,000 UPDATEs of one row | 0.93, 1.38, 0.83 | 0.23, 0.39, 0.24 |
| 15,000 atomic batches of 35 | 0.67, 0.68, 0.53 | 0.18, 0.21, 0.18 |
| 10,000 pipelines of 50 | 0.90, 1.22, 0.90 | 0.19, 0.27, 0.22 |

The slowest single replay of the new code, in the second run, took 1.20 cores. On the development machine at a load average of 70, the old code took
2.1 to 2.6 cores and the first version of the new one 1.1 to 1.3.

## What each change gains by itself

Each variant is the new code without one change. Seven variants ran side by side, so the reference is slower than above.

| Variant | Twice the full target | Median | Other load |
|---|---|---|---|
| Reference | 0.67, 0.73, 0.65 | 0.67 | |
| Every conflict evaluates the whole request | 0.92, 1.01, 0.92 | +37% | Hot row: 0.56 against 0.24 |
| The first tail (9330df4), see below | 0.82, 0.91, 0.81 | +22% | |
| No summary: every carried read is decoded | 0.80, 0.89, 0.77 | +19% | |
| One outcome row per transaction | 0.76, 0.87, 0.71 | +13% | Pipelines of 50: 0.35 against 0.22 |
| Every request carries its plans, once each | 0.74, 0.95, 0.72 | +10% | Requests of 316 MB/s against 196. Pipelines of 50: no difference |

Encoding the changes on the gateway cannot be switched off. The five differences sum to about 0.7 cores of the 1.0 saved. If they are independent, that leaves
about 0.3 for it and for reading the tail once. A plan per statement, as before, made pipelines of 50 take 457 MB/s instead of 134.

The first tail had a bucket table of 4 MB and nine parallel arrays, and its column index decoded rows into objects. Now the buckets take 512 KB, the fields of a
change are adjacent, the index hashes the encoded column, and a record's header is encoded once per table. These were measured only together.

## End to end

`workload run micro --rows 2000000`, three nodes, JDBC, in the same alternating runs, with 4 s of measurement. All verified. **The commits also differ in the
row store and the transport**, so this is not the gain of the sequencer alone.

| Requests per second | Sessions | f3a59b2 | 07553f0 |
|---|---|---|---|
| Point UPDATE, Zipf | 1,024 | 71,136, 99,166, 101,771 | 121,576, 119,289, 137,729 |
| One hot row | 1,024 | 61,451, 84,930, 82,133 | 131,228, 133,466, 140,455 |
| Atomic batches of 35 | 256 | 11,129, 10,054, 12,575 | 21,549, 21,528, 21,871 |
| Pipelines of 50 | 256 | 4,714, 5,435, 5,825 | 15,182, 13,924, 15,301 |

In one profile of each of the last three on the busy machine, the sequencer thread had about 3% of the nodes' CPU time.

Two changes are outside the benchmark, and were not measured by themselves: while two entries are in flight only every eighth request wakes the thread, and a gateway
pairs the two updates of a point UPDATE without a hash table.

## Why not stripes

The tail was [sharded later](sharded-tail.md).

One thread now carries the required load with a third of its time to spare. Stripes would not help the most expensive part: folds are over a third of the profile, and those of a hot
row are serial whatever the number of stripes. A pipeline or an index read spans all shards of the tail, so each would need a second ordering step, in a
commit path whose latency is the main target. Stripes were not built, so these are arguments and not measurements.

If more is needed, the next steps by their share of the profile on the busy machine are: evaluating as a whole (18%: INSERT ... SELECT, subqueries and failing pipelines),
laying out sections and outcome rows on a second thread (about 15%), and hashing indexed columns on the gateway (9%).

## Folding by row

`commit-protocol.md` chose one evaluator for all shapes over a classification of plans. That evaluator remains, and whatever the fold by row declines falls back to it. Three designs were considered:

| Design | Verdict |
|---|---|
| Each statement carries its own reads, and is evaluated alone | Not built. Fifty statements that read the same rows would carry them fifty times |
| Evaluate the old and the new version of each changed row, and add the difference | Not built. It also covers INSERT ... SELECT, but evaluates twice and has to find the oldest version of a hot row |
| Discard the change of each stale key, and evaluate its newest version | Chosen. It needs one change per counted row, which the gateway checks |

## Failures and wrong guesses

- **A shared outcome row could let an id commit twice.** The row becomes visible at the timestamp of its last transaction, but each id was marked in the tail at its own.
  A resubmission that read in between saw neither. A reading of the code found it, not the simulation, whose clients do not read inside a pipeline's timestamps. The ids are now marked
  at the row's timestamp; `rule-8-shared-outcome-row` plants the bug again.
- **Prefetching gained nothing.** The profile put up to 14% in the first method that touches a request, so a loop read 32 requests ahead to overlap their cache misses. It took
  0.65, 0.74 and 0.64 cores against 0.67, 0.73 and 0.65, and was dropped. The profiler had probably attributed inlined code to that method.
- **A busy machine cannot rank these variants.** At a load average of 160, the replays of one build ranged from 0.9 to 1.5 cores.
- **An outcome row that starts at any id** would make the look-up of `id/n` read up to 63 other keys, for every client whose ids look like `order/12345`. Hence the blocks of 64.

## A second round

At 60,000 corrections/s and full ingest the thread was 93% busy, and the aim was to halve its work. The benchmark now has timed ids, as the workload does, and snapshots that are 40 ms old.
Its profile had 41% in folds, 19% in finding conflicts, 16% in laying out entries and outcome rows, 7% in appending to the tail, and about 10% in the first touches of a request.

| Change | Share of the profile before | After |
|---|---|---|
| Sections, outcome rows and the merging of a transaction's changes on a second thread. The tail takes each statement's changes unmerged | 16% | 2%, for the wake-up |
| The gateway sends the time of an id, which was parsed four times | 3% | 0 |
| A search of the column index unlinks superseded entries, so a hot group costs its rows and not their changes | 6.6% | 4.0% |
| Probes of many keys advance together, without branches on loaded values | 7.5% | 5.7% |
| The column index hashes a batch, and then updates its buckets | 3.2% | 0.9% |
| A tuple copies columns without an evaluator or a charge for each; sizes are measured without a pattern switch | 5.3% | 5.8%, so no gain is shown |

The shares after are of a smaller total. Cores at twice the full target, with the versions alternating:

| Machine | Old | With the second thread and the id's time | With the probes and folds too | Final |
|---|---|---|---|---|
| Shared, at a load average of 50 | 1.25, 1.42, 1.65 | 0.70, 0.85, 0.80 | 1.00, 0.69, 0.88 | 1.12, 1.19, 1.16 |
| The same, in another order | 1.50, 1.10, 0.95 | 0.97, 0.75, 1.19 | 0.84, 0.71, 0.97 | 0.77, 0.80, 0.68 |
| Without other work; the host was busy in all but the best run of each | 1.46, 0.84, 0.96 | | 0.69, 0.83, 1.47 | |

The medians on the shared machine fell by about 30%, and the two quiet runs by 18%. **The work was not halved**, and these runs cannot rank the single changes: one build ranged from 0.68 to 1.19.
What remains is 53% folds, 16% finding conflicts and 14% appending; the [roofline](#roofline) is still a quarter of a core. A cluster at full scale had 32% in folds by row and 26% in whole ones after the first two changes.

Not built:

- **Whole folds on other threads.** The sequencer would still select the changes, which is 30% of such a fold, and fold the hottest groups again. We estimated a gain of 9%.
- **A flat request**, whose header and changes are one array. At most the 10% of first touches.
- **An UPDATE that splices encoded columns.** Decoding and encoding rows are about 4% of the profile.
- **Younger snapshots** would remove folds instead of making them cheaper, but from 15 to 40 ms the folds rise only from 34,000 to 39,000/s: a hot row conflicts at any age.

## Resubmitted request ids

Outcomes are read while the statements are evaluated, which saves a round trip but made a resubmitted sweep scan again. A statement that scans a range now waits for the outcome
first. One that reads only by key or index does not.

Inside BEGIN the outcome is read only after a 23505, so other transactions pay nothing. From then on the transaction evaluates no write. Its commit returns the recorded outcome, or the
original 23505 if the id has changed, because the input of its COPY statements is gone.

## Capacity before release 0.3.0

`SequencerBenchmark` records one second of requests from the real coordinator, each evaluated 15 ms before it is ordered.
It replays them ten times against a new sequencer with 48 partitions, while another thread decodes them. The figure is the
CPU time of the ordering thread per second of load. It excludes the log, the network and the thread's wake-ups.

**Twice the full target** is 120,000 Zipf corrections, 2,000 pipelines, and 800,000 events with their upserts, holds and
expiry per second. That is 147,000 transactions, of which 34,000 are folded, and 196 MB of requests.

| Load per second | Cores | Per commit request |
|---|---|---|
| Twice the full target | 0.64 (0.63 to 0.89) | |
| 100,000 UPDATEs of one row, all folded | 0.24 (0.23 to 0.39) | 2.4 µs |
| 15,000 atomic batches of 35 UPDATEs on uniform keys | 0.18 (0.18 to 0.21) | 12 µs |
| 10,000 default-mode pipelines of 50 UPDATEs on uniform keys | 0.22 (0.19 to 0.27) | 22 µs |

A figure is the median of three runs, followed by their range; a run is the median of its last seven replays. The last three
rows replay half a second, and ran side by side. The machine had 32 AMD EPYC vCPUs and no other work, but a shared host
(commit 07553f0, JDK 25).

The thread is bound by cache misses, so **it needs a core of its own**: on the same kind of machine at a load average above 130, twice
the full target took 0.9 to 1.6 cores. **In a cluster on a slow network it did not have that reserve.** With network interrupts on its
core and snapshots 80 ms old, it was 64 to 79% busy at 60,000 corrections/s and two thirds of the target's ingest.

```sh
bin/maven -q -pl gateway -am -DskipTests package dependency:copy-dependencies -DoutputDirectory=/tmp/benchmark-lib
benchmark() { java -Xms4g -Xmx4g -XX:+UseZGC -XX:+UseCompactObjectHeaders -XX:+AlwaysPreTouch \
  -cp 'gateway/target/classes:gateway/target/test-classes:/tmp/benchmark-lib/*' \
  dev.tidemark.gateway.coordinator.SequencerBenchmark "$@"; }
benchmark 1000 10 15            # milliseconds of load, replays, and the age of the snapshots in ms
benchmark 500 10 15 HOT_ROW     # or UNIFORM_ATOMIC, UNIFORM_SPLIT
```
