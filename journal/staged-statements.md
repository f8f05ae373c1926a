# The cost of a sweep, and its effect on small commits

## Problem

A sweep of 5 million rows took 5.5 s under `freight`, and the hold writers fell seconds behind. A hold writer has one
connection and sends every 10 ms, so its backlog grows as soon as its mean latency passes 10 ms. It takes no lock that the sweep
holds: its latency rose with that of all other commits, while only 5 to 25% of the processors were idle.

Unless noted, figures are from three nodes on a shared machine with a load average of 25 to 340 on 32 cores, so only CPU time
is compared. The statements are [below](#figures-before-release-030).

## Roofline

A swept row is about 30 bytes. It is read once (0.3 µs), passes through three log replicas as bytes, and becomes three
run entries on each of three replicas. Appending an entry to a run takes about 0.08 µs, so the floor of this design is about
1.5 µs per row. The release took 11.3 µs (3 million rows, third of three rounds):

| Threads | Release, s | With large batches and encoding on workers, s |
|---|---|---|
| Sorting chunks | 10.6 | 6.8 |
| Merges, before and after the commit | 8.9 | 4.9 |
| Gateway | 1.5 | Below 0.4 |
| Scans | 1.4 | 2.0 |

We had expected the single gateway thread to be the problem. It bounded the duration, but was 4% of the CPU time.

## Changes

| Problem | Change | Effect by itself |
|---|---|---|
| Batches of 256 KB: creating files took 17% of the sorting, and the batches were merged before the commit. Each row was decoded into objects | Batches of up to 4 MiB, keys derived from encoded rows, a radix sort of key prefixes | The first two rows of the table above |
| The gateway decoded, evaluated and encoded every row | Workers evaluate the plan's filters and projections on each page | The last two rows |
| With larger batches, the commit would wait longer for the last one | `PREPARE_STAGE` | Not timed; a test shows that the commit then writes no run |
| The deletion's layer was rewritten right after the commit | Delta runs count their retractions, and a deletion is left as it is | The remaining 4.9 s of merges |
| Under `freight` that layer completed a tier, so the whole table and its indexes were merged, although nothing could be discarded for 60 s | A large deletion stays out of tiers until `since` passes it | Large merges in the 5 s after a sweep of 2 million rows: 14 s of CPU before, none among the busiest threads after (one run each; merges were also paced in the second) |

Together, in three alternating runs on 2 million rows, a DELETE went from 14.3, 11.6 and 13.9 µs per row to 6.7, 6.0 and 6.1, and an
INSERT from 16.0, 12.3 and 14.5 to 10.5, 10.5 and 10.8. The merge that discards the rows a minute later is in neither figure.

Workers run the plan's operators one by one instead of a collapsed expression, and return any row that fails. A collapsed
expression can omit an error that the dataflow raises, and a later catch-up would then retract an error that was never added.

## Throttle and thread priority

Nine nodes on an idle 32-vCPU machine, at commit ec04ada, which still had the merge after the commit and a minimum rate of 50 MB/s.
`freight` ran at the rates of scale 1 with 10 million holds, but only 3 million shipments. Each cell lists three runs, alternating,
after one warm-up sweep; all verified.

| Throttle | Nice | Sweep, s | Correction p99 during it, ms | Hold writer p99 during it, ms | In the next 4 s |
|---|---|---|---|---|---|
| No | 0 | 2.4, 2.2, 1.9 | 120, 43, 38 | 2,834, 635, 643 | 3,391, 610, 1,016 |
| No | 5 | 2.1, 2.3, 2.2 | 34, 28, 26 | 367, 377, 297 | 449, 82, 659 |
| Yes | 0 | 2.8, 3.0, 3.0 | 23, 33, 23 | 61, 422, 108 | 709, 1,229, 1,409 |
| Yes | 5 | 2.6, 3.3, 2.7 | 21, 34, 22 | 36, 1,171, 47 | 350, 1,901, 688 |

In the second throttled run the virtual processors waited 49 s for the host's, against 3 and 14 s in the others. Both mechanisms
are kept, and the minimum rate became 40 MB/s. The last column led to the last change of the previous table. An earlier
trial had found no gain from a nice value, when the sweep cost twice the CPU time.

Rejected:

- **`SCHED_IDLE`** was not tried. A preempted thread delays every safepoint of its JVM, and with that policy it may not run for long.
- **A time slice of 20 ms for bulk threads** (`sched_setattr`), so that waking threads preempt them. In a C program on the shared machine, the mean
  wake-up delay beside busy threads was 2.3, 1.2 and 1.1 ms, against 2.6, 1.2 and 0.7 by default and 1.4, 0.9 and 0.5 with nice 5.

## Overlapping statements

A staged commit makes the next catch-up of every other large statement on its table long, and a long catch-up gets no reservation.
A slow `INSERT ... SELECT` thus lost against faster sweeps until, after eight attempts, it reserved anyway. With `StageTurns`,
ten such inserts against three sessions of staged UPDATEs take at most 4 attempts each in `CommitScenarioTest`, instead of 8 to 10.
Waiting statements poll instead of being deferred in the sequencer, so they stay caught up and no call reaches its timeout.
In one history run of 40 s at a load average of 117, the slowest of 56 sweeps took 5.7 s.

A trace of that run showed one more defect: a catalog change did not restart the measurement of the catch-up, so the next
attempt asked for no reservation.

## Heap

With 256 MiB heaps at ec04ada or shortly after, the largest live heap of any node was 117 to 131 MiB for 0.5 million rows, 145 to 163 for
2 million and 163 to 176 for 5 million (three runs each). A tenth run, of 7.2 million rows at 5a960ec, ended in an `OutOfMemoryError`.
We did not find which buffer peaked; the fixed budgets of the log, the tail and the worker together exceed that heap. With 512 MiB,
the rise during a sweep was 35, 52, 58 and 72 MiB for 0.5, 2, 5 and 10 million rows. Longer sweeps get more samples, which
favors a higher maximum, so these figures bound the growth without showing that it is zero.

## What is left

- Sorting costs 0.8 µs per row and replica, three times its floor. Each replica repeats it.
- In the history run, validating new keys and building the request took 30 to 90 ms of a reserved catch-up, and reading the changes 10 to 40 ms.
  Validation writes runs for a few corrections. Overlapping statements still queue for the 5% share of whole-table reservations.
- `INSERT ... SELECT` over `generate_series` still runs on one gateway thread, at about 1 µs per row.

## Figures before release 0.3.0

Measured on three nodes on a 32-vCPU virtual machine that other work overloaded, so there are no durations here.
[The figures of 0.3.0](figures-of-0.3.0-and-0.4.0.md) have the duration of a sweep and the latency beside it. The statements are these, with 2 million rows unless noted:

```sql
CREATE TABLE swept_holds (id bigint PRIMARY KEY, shipment_id bigint NOT NULL, reason text NOT NULL, created_at timestamptz NOT NULL);
CREATE INDEX ON swept_holds (shipment_id);
CREATE INDEX ON swept_holds (created_at);
INSERT INTO swept_holds SELECT n, n * 7919 % 30000000, 'customs', now() - interval '8 hours' + n * interval '1 millisecond'
  FROM generate_series(1::bigint, 20000) n;
DELETE FROM swept_holds WHERE created_at < now() - interval '6 hours';
```

**CPU time** of all nodes, without their JIT compilers, until 2.5 s after the commit; range of three runs. It includes all
three replicas, but not the merge that later discards deleted rows.

| Statement | µs per row |
|---|---|
| INSERT | 10.5 to 10.8 |
| DELETE | 6.0 to 6.7 |

**Live heap** of the node that used the most, with `-Xmx512m`, from repeated `jcmd PID GC.class_histogram` during the DELETE;
one run each, with rows 100 µs apart. Buffers fill up to limits that follow from the heap size.

| Deleted rows | Before, MiB | Largest sample, MiB |
|---|---|---|
| 0.5 million | 120 | 155 |
| 2 million | 146 | 198 |
| 5 million | 150 | 208 |
| 10 million | 159 | 231 |

## Rules and constants at b39bb77a

### Phases

| Phase | What happens |
|---|---|
| Scan | The gateway reads all partitions in parallel, and sends chunks of 256 KB to the log, 6 to 32 at a time according to its latency. A log entry takes at most one chunk, so small commits never wait behind many. The gateway keeps no copy |
| Sort | Each replica sorts its chunks into runs while further ones arrive |
| Prepare | After more than 1 MiB of chunks, the gateway waits up to 1 s for all workers to sort the rest. Reads wait at the commit only for the chunks after that, up to about 250 ms for an UPDATE of millions of rows |
| Catch up | Further chunks cancel or replace earlier updates. Workers check new keys against the table |
| Commit | The commit record names the stage, and replicas give its runs a timestamp |
| Merge | A large deletion stays out of merges of similar-sized layers until `since` has passed it, and is then discarded with its rows |

### Savepoints

A statement that fails or is undone adds the negation of its updates to the stage, which needs no wait. Updates and chunks stay queued
until the log has them, so a timeout or a refusal leaves the transaction usable, within the limit on what it can roll back.
After 53100 the transaction can commit only once its whole stage fits.
If DDL then drops a table that such a statement wrote, or changes its columns, the transaction fails with 40001.

### Where rows are evaluated

| Statement | Evaluated by |
|---|---|
| DELETE, UPDATE or INSERT ... SELECT that only filters and projects the rows of one table, as the first statement of its transaction | The workers, in parallel, once the statement is staged. The gateway forwards their chunks and references |
| A row of such a statement that raises an error | The gateway, so that a concurrent write can still retract the error |
| Anything else, such as joins, `generate_series`, COPY, generated row ids or `pg_sleep` | One thread of the gateway, or several for an aggregate over an indexed join |

### Priority

Small commits take precedence in three ways.

| Mechanism | Rule |
|---|---|
| Throttle | A gateway slows its stages once the mean latency of its small commits exceeds 3 ms and 1.5 times their idle latency. From twice that, each stage sends 40 MB/s, or a third of it if workers evaluate its rows, and never less. A referenced chunk counts with the share of the workers that derive it |
| Concurrency | While a worker serves over 200 small reads per second, it scans for large writes on an eighth of its threads and sorts on a quarter. Background work has its own limit |
| Thread priority | On Linux, the threads that scan, sort, merge, write checkpoints and build indexes have a nice value 5 above that of their node. From Linux 6.12 on they also have longer time slices, so that its other threads preempt them at once. Other busy processes on the machine therefore slow large statements more than small ones |
