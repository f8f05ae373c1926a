# Spilling and parallel queries

## The problem

At 30 million rows the [slowest shapes](statement-shapes.md) were those in which one gateway thread handles every row. Some did
not finish at all: a self-join of 3 million rows on an unindexed column failed with 53200 on a 2.6 GB heap. `DISTINCT` aggregates,
and the groups of a write, had no way to spill either.

The first guess was that partitions were read one after another. They were not: `count(*)` over 3 million rows took 80 ms.
Profiles of the gateway showed the cost per row instead:

| Shape | Where the session's thread spent its time |
|---|---|
| Join of two large tables | About 2 µs per row, with no item above 17%: keys, requests, the hash table, cache misses on rows from other threads |
| All rows | 57% formatting, of which 30 points were the search for characters to escape; 25% reading and projecting |
| Many groups, large hash joins | The collector used as much CPU as the statement, because a resident row or group is about ten objects |

## One store for all spilling

| Option | Verdict |
|---|---|
| Hash partitions in files | Serves one evaluation. A catch-up would read a whole partition for each change, and ORDER BY would still need a sort |
| Rewrite `DISTINCT` aggregates as two aggregations | Each distinct value becomes a group of about 400 bytes, and two `DISTINCT` arguments need a join |
| The workers' row store | Lives in a module above `dataflow`, and a gateway need not be a worker |
| **Sorted runs with a block index** | Chosen, by reasoning; the others were not built |

`SpillStore` holds a key, an encoded row and a diff per entry in byte arrays. A full buffer is sorted on another thread, as longs
of 5 key bytes and a 24-bit offset, so the JDK's primitive sort does most of the work. Equal entries are summed.

| User | Query | Live dataflow |
|---|---|---|
| ORDER BY | The key ends in a sequence number, which keeps the sort stable | |
| Join | `RowIndex` moves to the store. The left rows are then sorted too, which turns look-ups into a merge | Both inputs stay in stores, and changes are looked up by key |
| Groups | Resident groups stay. Rows of later groups are sorted, and computed one group at a time | A changed group is restored from its rows. A large one becomes resident |
| `DISTINCT` aggregates, `min`, `max` | The values of a large group move to a store that the operator shares | Look-ups maintain the distinct count. `max` has a copy in descending order |

A first pass in key order merges the runs as it reads them. Any other access compacts them first, so only the first catch-up
pays for a pass over the spilled rows.

Three `INSERT ... SELECT` statements over 3 million rows (the unindexed self-join, 3 million groups, two `DISTINCT` counts) each
committed under 100 updates a second to their input. Each also stored a control total from a plain aggregate, and all three
matched. They took 20, 11 and 5 s, in one run at a load average of 200.

## Parallel steps

An exchange between workers would remove the gateway as a limit, but needs state on workers and its own failure handling.
These steps keep reads stateless:

- **Top rows by an expression.** The read carries the projection, and each page returns its first rows. Rows for which the
  projection or the filter fails are always returned, so the gateway reports the same errors.
- **Aggregates over indexed joins.** Such a plan is linear in its driving scan. Up to five helper threads run copies of the
  plan whose first read is that shared scan, and send partial aggregates. No operator knows about threads. Helpers are
  never interrupted, because a read of the local worker may run on their thread.
- **Results.** Workers select the columns, and chunks of rows are decoded and formatted on other threads.

## Measurements

The tables of `shapes/load.sql` with 3 million shipments and no views; three nodes with 2.6 GB heaps. PostgreSQL 18 had
`shared_buffers = 1GB`, `work_mem = 64MB` and its default parallelism. The three systems ran alternately, three times each, after
warm-up runs of Tidemark. **The machine was shared, at load averages of 50 to 120 on 32 vCPUs**, which penalizes parallel work.
"After" also has the other changes of this release. Milliseconds through psql: the median, and the slowest in parentheses. CPU is
the median over all three nodes together.

| Shape | 0.1.0 | After | PostgreSQL | CPU, 0.1.0 | CPU, after |
|---|---|---|---|---|---|
| ORDER BY an expression and LIMIT | 861 (892) | 265 (418) | 169 (199) | 1,870 | 1,110 |
| Join of two large tables and GROUP BY | 4,165 (4,263) | 2,157 (2,733) | 1,091 (1,114) | 8,820 | 10,780 |
| The same inside `BEGIN`, on one thread | 2,764 (2,841) | 2,703 (2,791) | 792 (815) | 7,240 | 6,950 |
| `count(DISTINCT)`, 150,000 values | 1,347 (1,474) | 1,007 (1,087) | 284 (297) | 3,810 | 3,160 |
| `count(DISTINCT)`, 3 million values | 4,359 (4,454) | 1,158 (1,310) | 664 (819) | 9,120 | 4,590 |
| GROUP BY with 3 million groups | 10,871 (12,369) | 7,550 (8,823) | 4,250 (4,303) | 25,990 | 20,240 |
| Unindexed self-join | 53200 | 7,745 (8,126) | 1,503 (1,830) | | 17,210 |
| All rows | 2,539 (2,554) | 2,074 (2,189) | 1,394 (1,493) | 3,670 | 4,900 |
| All rows in order | 4,842 (6,259) | 2,830 (3,251) | 4,461 (4,568) | 8,070 | 6,390 |
| DELETE of a quarter of the holds with EXISTS | 1,196 (1,513) | 2,108 (2,779) | 2,036 (2,214) | | |

The DELETE is a miss. It had no warm-up, and only the new cluster had been restarted since it last wrote, so its times fell with
each run. They were still higher in all six runs of two series. Its join is the one on one thread, which did not change; the cause
was not isolated.

Each change by itself, from consecutive builds under varying load:

| Change | Gain |
|---|---|
| The store | The unindexed join finishes. 3 million distinct values: 5.2 to 1.2 s. All rows in order: 4.6 to 3.2 s. 150,000 distinct values: none |
| Top rows on the workers | 0.74 to 0.25 s |
| Helper threads | 3.3 to 1.1 s at a load average of 60, for the same CPU time |
| A table of special characters in COPY | All rows: 2.2 to 1.6 s |
| Encoding on other threads | Moves 59% of the gateway's CPU time for all rows off the session's thread. Its wall time was lost in the noise |
| Columns selected on the workers; accumulated groups in insertion order | Not separable from the noise |

## Failures and wrong guesses

- **Larger look-ups did not help.** Four batches per request should have cut the cost of RPCs. On one thread the join took 1.06
  and 1.11 times as long as in 0.1.0, and 0.98 times without them. They were removed.
- **A join lost changes after switching to the whole right input.** It loaded that input lazily, on the next left row with a key. If
  none came, it tracked nothing. The property test found it at seed 2544, once its limits were made smaller.
- **Pruned `min` and `max` assumed that retractions come first.** A transaction's own changes come last, so pruning is now limited
  to committed reads. This was found by reading, and was not reproduced.
- **Selecting columns on the workers lost the filter** when a range turned out to be one primary key, because reads by primary key
  leave the filter to the gateway. It gave wrong answers, and the tests of that change had missed it.
- A failed read of spilled values must not become an error row, which a write would record as its outcome. It is thrown.

## Joins in writes

An `INSERT ... SELECT` with a join and GROUP BY ran on one thread, because the join keeps its left rows for catching up. Three options:

| Option | Why not, or why |
|---|---|
| Aggregate below the join, on the workers | Partitions are by hash of the primary key, so 20 shipments of a truck lie in nearly as many partitions, and almost nothing merges. Not built |
| Every helper keeps the state of its share | Each would have to consume all changes of the right input, which slows the catch-up that must fit a reservation. Not built |
| Load as a query does, and catch up by index look-ups | Chosen. It needs an index on both sides |

A small write must still carry its rows to the sequencer, so it starts in the ordinary way, and starts again in parallel after some thousand rows.
2 million rows joined to 500,000, into 500 groups, on one node with 4 cores of a shared machine at a load average of 60 to 85, alternating:

| | Before | After |
|---|---|---|
| Idle, s | 10.1, 9.5, 9.5, 8.9 | 6.4, 4.3, 3.5, 4.6 |
| Beside 40,000 inserts/s and 4,000 upserts/s of the right input, s, one run | 16.9 | 11.9 |

The ingest shares those 4 cores. I could not reproduce the reported livelock at this size: with or without the left index, each run committed at its second attempt, with one reservation.

## What is left

- `count(DISTINCT)` sends each value once per partition that has it, so workers reduce 20 rows per value only to about 10.
- A write's join runs on one thread unless both inputs have an index on its keys, and the grouping above it always does.
- A spilled join or grouping costs 1 to 2 µs per input row on one thread, most of it for row objects outside the store.
- `sum(DISTINCT)` reads all values of a changed group. The right rows of one key, and the rows up to a LIMIT, do not spill.

## Rules and constants at b39bb77a

On the gateway, sorting and the encoding of a large result use several threads. So do an aggregate over a large indexed join
and a write of such a join's rows, with up to nine; a write needs an index on the join keys of both inputs. Below the join, workers merge the rows
that differ only in columns that the aggregate sums or counts. All other operators of a statement run on one thread.

Sums are exact, so a sum of floating-point values is rounded once and does not depend on row order. `LIMIT` in a write or a view
breaks ties repeatably, by primary key where the order allows. A subscription breaks them by the keys of its inputs. A query with `LIMIT` and no `ORDER BY` may return any rows.

| Resource | Limit | Past it |
|---|---|---|
| Memory of one statement | A third of the heap, on a node with all roles | 53200 |
| Memory of all statements on a node | The node's pool | A wait, or 53000 |
| `ORDER BY` | 64 MiB | Spills |
| An input of a join without an index; the groups and values of an aggregate or `DISTINCT` | Half of the memory of a statement, or 16 MiB while either of the first two limits is half used | Spills |
| The temporary file of one operator | 32 GiB | 54000 |

The sizes in MiB are proportionally smaller on a heap below 2 GiB. Operators spill to the JVM's temporary directory, in queries, writes
and subscriptions alike, and a statement that has spilled still catches up from the changes alone.

Joins on indexed columns, and results without `ORDER BY`, need constant memory. If the rows of a join's second input that have one key
exceed the memory of a statement, the join reads them from disk once for each row of the first input with that key. Without an equality, all rows
have one key: a comparison with a scalar subquery takes one pass, and a range join of two large inputs takes quadratic time.

These never spill: the rows up to a `LIMIT`, and the input of one `string_agg` or
`array_agg`. That input counts 160 bytes and four times its size for each row, unless the aggregate's `ORDER BY` lists its argument: equal rows then count only their size.
