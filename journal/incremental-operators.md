# Incremental operators

## The problem

One set of operators has to serve very different callers. The sequencer starts a point statement for every conflict on a hot
row, so starting must cost about a microsecond. A sweep passes 5 million rows and must not hold them. A retry must cost what
changed, for every shape. And the reads are the read set, so reading less also means fewer conflicts.

## What Materialize and differential dataflow teach

Sources: Materialize's `doc/developer/platform/formalism.md` and the module comment of `src/compute/src/render.rs`, and
differential dataflow's `src/consolidation.rs`.

- **Frontiers.** A collection is only known between `since` and `upper`, and a reader holds a capability that stops compaction
  from passing it. Frontiers are sets there, because times are only partially ordered. Our log orders everything, so a frontier is
  one number, a capability is a `HistoryHold`, and a dataflow needs no progress protocol: `advance(T)` returns once the workers
  have reached T. A subscription's progress row is that frontier shown to the client.
- **Compaction is consolidation after moving timestamps forward.** The same argument lets `advance` treat a whole range as one
  step, lets a view's maintainer commit one delta for thousands of transactions, and lets a lagging subscription merge timestamps.
- **Consolidation is an optimization, not an invariant.** Updates commute, and multiplicities may be negative in transit.
  Differential consolidates in bounded buffers and makes no promise across them. So our cursors are unconsolidated, and only the
  operators that are not linear (aggregates, top-k, existence tests, ordinals) wait for a whole step. Differential sorts to
  consolidate; we hash, because nothing downstream needs the order. Loading a join never hashes a row at all: a bucket only
  appends until its first retraction.
- **Errors are a collection**, retracted with the rows that caused them, and the result means nothing while it has any. We kept
  that, but not the parallel error stream; see below.
- **What we did not take: arrangements.** They hold each join input in memory, indexed and with history. Our workers already keep
  indexed history, so the stored tables are the arrangements.

## Join state

| Option | Verdict |
|---|---|
| Both inputs in memory | About 450 bytes per narrow row by estimate, so over 2 GB for a 5-million-row DELETE with EXISTS |
| No state: look every change up at the old or new timestamp | Must read all changes of the right table, and pays a round trip per retry even for a one-row statement |
| **Keep the probed keys and rows; past 65,536 keys switch to look-ups** | Chosen. Small statements have exact read sets, and large ones constant memory |

Before it switches, a join tries to read the right input whole, up to 262,144 rows, because there are no statistics and a small
right table is common. A DELETE with EXISTS removed 5 million rows on a gateway with a 1.5 GiB heap, while 200 updates a second hit
the subquery's table: one scan, 4 attempts, 16,316 updates caught up, 41 s at a load average of 165 with a view build running.

## Errors

The first idea was one error multiset per dataflow, as Materialize has one error stream. It fails with look-ups: the same right
row is evaluated once per batch that probes it, so its error is counted a number of times that depends on batching, and can never be
retracted exactly. It also reports errors of right rows that match nothing, which PostgreSQL never evaluates.

So an error is a row, with one extra column, and with a marker in the columns that could not be computed. A join pairs it like any
row, which makes the count bilinear and independent of the strategy. The property test demands that advancing equals a fresh
evaluation, error counts included, and that an error is omitted only if no substitute for the failed value changes the result. Writing that second condition exposed a
hole before any run: an error row below a top-k may displace other rows, so it must lose its columns there.

Replicas cannot return error rows from an accumulation, so errors are tallied inside the count column. A reserved key was the
first idea; an aggregate without GROUP BY has no key to reserve, and a read by key would miss it.

## A first row that was in no read set

A read of the first rows of a selection cannot be caught up, so a write used it only as a hint for an ordinary range read, and the
commit path left every such read out of the read set. But a join with more than 4,096 to 65,536 keys, depending on the heap, stops
tracking its right input and looks it up for each batch. A look-up does not advance, so it took the first rows as its *answer*. In a
large write that joins a `max` view, a `DISTINCT ON` or a `LATERAL ... LIMIT`, a concurrent change of a group's first row was then no
conflict, and a later look-up could be answered from the rows kept for an earlier timestamp. Both break serializability.

`DataflowPropertyTest` missed it: few of its plans look up a grouped top-k, and it does not use the commit path's recording.
`LiveTransactionPropertyTest` does, and failed at seed 7 (read set) and seed 653 (catch-up). A read now states whether it is a hint;
any other makes the write depend on its whole selection. With that, 40,000 seeds pass, folds included.

## Sums

Retraction needs sums that form a group. Each value maps to a sparse vector of integers: doubles to 32-bit limbs of one fixed-point
number, numerics to an amount and a count per scale. `BigDecimal` alone was rejected because the scale of a sum would remember
retracted rows, and it has no NaN or infinity.

## Processor time

`DataflowBenchmark`, thread CPU time over 7 warm rounds, on a busy machine. It includes decoding each row.

| Work | ns |
|---|---|
| Start, hydrate and close a point UPDATE | 229 to 779, median 367 |
| DELETE by filter, per row | 91 to 137 |
| UPDATE by filter, per row | 153 to 179 |
| DELETE with EXISTS, per row | 1,409 to 1,935 |

The last figure looked like a slow join. Removing one of three key encodings changed nothing measurable. A profile then showed
that 56% of it was cache misses in the benchmark's own source, which leaves about 0.75 µs for the operators.

## Statement shapes

Selective statements cost the same on 30 thousand and 3 million rows from the first run; [statement-shapes.md](statement-shapes.md) has the table. These
were the worst, on 3 million rows. The first figure is one run and the second a median of three, both at a load average near 80.

| Shape | Before, ms | After, ms | Change |
|---|---|---|---|
| ORDER BY an index and LIMIT over a join | 2,927 | 11 | The cutoff of a top-k moves along the scan that drives the joins, until enough rows come out |
| Join to a small table and GROUP BY | 1,911 | 303 | Replicas merge equal rows of the driving scan; the count becomes the diff |
| GROUP BY with max | 1,662 | 210 | Replicas keep only each group's extremes when nothing will be retracted |
| All rows in order | 5,101 | 4,979 | Encoded sort keys. No measurable gain; kept because a buffered row is smaller |

Still slow: a join of two large tables does one look-up per row (3.5 s for 1.5 million), and `count(DISTINCT)` and a top-k by an
expression run on one gateway thread. An exchange between workers would fix all three, and has not been built;
[later changes](spilling-and-parallel-queries.md) made them faster without one.
