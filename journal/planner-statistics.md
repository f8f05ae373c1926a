# Choosing plans by the data

**Problem.** Release 0.4.0 gave every table 10 million rows and every index key 22. With an index on `status`, an UPDATE of 22 ids read 22 rows and one
of 23 ids read 979,029. A join with a table of 100 rows scanned the large one. Index directions and `WHERE` were ignored, and a LIMIT stopped no read
below an aggregate, a window or a view.

## Where the knowledge comes from

| Option | For | Against |
|---|---|---|
| Histograms, refreshed in the background | No call during a statement | A task, a stored format and a staleness rule. Wrong exactly where this workload reads: the newest minutes, a queue, a table that was just loaded |
| Switch plans once an estimate proves wrong | Needs no estimate | A live dataflow has a read set, and may have staged chunks by then |
| **Dive into the indexes of one partition** | Always current, sees the parameter, stores nothing. Hashing makes a partition a uniform sample | One more round trip for a statement that has alternatives and new values |

Only the last was built. A dive counts 16 live entries and takes the rest from block indexes and skip list levels, because those alone count the tombstones of a queue.

The planner stays a pure function. Its first run lists the probes that could change the plan, and the results, rounded to powers of 4, extend the key of the plan cache.
A portal keeps its results, so planning again after DDL gives the same plan, and no 40001. Conditions on parameters (`$1 IS NULL OR ...`, whether `status = $1` implies
a partial index) are probes too, which the gateway answers alone. A statement without alternatives has no probes. A point write with `NOT EXISTS` has one, the size of a
typical key, which is measured once in 5 s.

**Ties.** A LIMIT broke ties by the primary key over a scan, and by the columns in join order otherwise, so a choice would have changed results. `LimitOrders` now fixes
the order before any choice. Without ORDER BY it is that of the index that wins without counts, which also makes a retention loop linear for random keys.

## Access paths

| Decision | Rejected |
|---|---|
| Replicas derive key ranges from the bound filter. This covers lists with ranges, joins with ranges, long ORs and the stronger of two bounds | A key condition with several ranges, which the sequencer's tail, read sets and overlays would all have had to learn |
| Entries stay ascending, and a skip scan serves any directions, also in the indexes of earlier releases. The same reader returns the first rows of each group | Inverted key bytes: every key condition, range deletion and stored reference would have needed the directions |
| A partial index holds only its rows. The planner adds its condition to the filter, and replicas compare conjuncts | A complete index with the predicate's columns in front, which cannot serve `status <> 'delivered'` |
| A page of a view takes a last key from the ends of the stored copies, and reads the view as usual up to it | Top rows of additive rows, which are not exact before the corrections are applied |

## Wrong guesses

- With counts but no notion of LIMIT, the newest page of a join would start with the small table. Join orders are compared with a row goal.
- A real partial index took away a path that 0.4.0 had: a query without the predicate scanned 100,000 rows. A skip scan over a first column with few values now serves it if another index has the column second.
- The cost of an ordered scan assumes evenly spread matches. For the oldest rows of a status that only new rows have, that reads the table; PostgreSQL took 180 to 320 ms for it on 3 million rows. A probe now looks at the first 512 rows.
- Sharing a cutoff among the partitions of a request gained nothing at first (240 rows for a page of 20), because a read without a condition was sent as one bulk request for each partition. As one request it reads 83.
- A domain of a domain has the same column ids as its copy, so the outer filter did not reach it, and an as-of join read 129,859 rows for one.
- The first benchmark repeated a statement at one timestamp, and the gateway answered some repeats from its cache in 0.1 ms. It now commits a row in between.

## Gains, each in rows examined

| Change | Statement | Before | After |
|---|---|---|---|
| Join keys imply `IS NOT NULL` for a partial index | `by_plate`, 30,000 shipments | 30,001 | Under 3,050, the test's bound |
| A right input may keep its own path | `depots_without_losses` | 30,100 of 30,000 shipments | 700 of 3 million |
| Shared cutoff | `page_50` | 12,240 | 4,111 |
| Hints for long windows | `page_500`, 3 million | 120,240 | 21,508 |

## Long offsets, intervals and seeks

Measured on 3 million shipments with parameters, old and new alternately. The eight cores were shared with other heavy work (steal 0.1%), so only the rows and the first line's times are clear results.
The changes were built together; each line names the one that its statement exercises.

| Change | Statement | Rows before; after | ms before | ms after |
|---|---|---|---|---|
| One partition supplies a row before the window, and the replicas count the rows up to it | `page_500` | 21,508; 12,438 | 40.9, 29.8, 26.7 | 9.6, 13.7, 14.9 |
| The same | `page_50` | 4,111; 2,482 | 10.4, 7.6, 4.9 | 4.2, 7.7, 9.9 |
| An interval starts at its lower end, and its size follows the share of rows that came out | `region_page` | 3,851; 1,247 | 12.5, 13.5, 12.3 | 7.0, 10.6, 12.2 |
| A hint breaks ties in the index's direction, and so needs no skip scan | `last_customers` | 659; 597 | 16.2, 11.2, 11.9 | 4.5, 8.6, 11.3 |
| A skip scan seeks a group once, and fetches one row for it instead of three | `depots_in_use` | Equal | 13.9, 17.6, 9.5 | 6.7, 15.4, 15.6 |
| The same | `view_last_pings` | Equal | 8.2, 10.3, 5.2 | 5.1, 10.7, 11.7 |

The last change showed no gain above the noise. It stays because row fetches were a quarter of the samples of `depots_in_use`.

**What stands in the way.** Indexes are local to the 12 partitions, so a read of first rows costs at least 12 seeks, and one of 100 groups 1,200: that was half of the samples of `depots_in_use`, and
explains most of the 16 misses for rows. `EXISTS` could ask one partition first, but a plan does not say that any row of a group will do. A page above a join needs a round trip for its cutoff before
the one for its rows. `SKIP LOCKED` does that twice, around its lock request.

The times and the remaining misses are in [the manual](../docs/workload.md#statements).

**Not done.** Rows are still stored whole. Views are maintained
with plans from the catalog alone.

## Rules and constants at b39bb77a

Where a statement can use several indexes or join orders, each execution chooses by the data and its parameters. The gateway
asks one partition how many rows each alternative has, and keeps the answer for a second, or five for the typical size of a key.
No command is needed; `ANALYZE` only discards that gateway's answers. A statement that lists primary or unique keys, or has a single
index to use, asks nothing about its paths. The choice changes no result, not even which of several tied rows a `LIMIT` keeps.
Materialized views, subscriptions and `CREATE TABLE AS` are planned from keys and indexes alone.
