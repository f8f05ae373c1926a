# Materialized views

## The problem

A view must be exact at every timestamp, cost a read only what it returns, survive any node's loss, and stay off the path of
point writes, also while a sweep changes 5 million of its input rows.

## Partial aggregates against a table partitioned by group

Both are built. An aggregate over one table is kept as partial results in each partition and merged at read time. Anything else
is a logged accumulation table, hash-partitioned by group, whose changes a gateway computes and commits. To compare them on the
same view, the second was forced by a `UNION ALL` with an empty table.

1 million rows, `count(*)` by depot and status (1,500 groups), 12 partitions on 3 nodes, pgbench, 5 s runs, alternating. Reads ran
under 2,000 updates a second. The load average was 85 to 160, so only large differences mean anything.

| | Partial aggregates | Logged table |
|---|---|---|
| Cluster CPU per update, µs (warm runs) | 595, 636, 841 | 676, 764, 759 |
| Read of one depot, mean ms | 4.7, 2.2, 2.1, 5.5 | 4.1, 2.8, 6.1, 5.2 |
| Read of all groups, mean ms | 47, 47, 26, 64 | 10, 8, 16, 17 |

Writes and reads by key do not differ beyond the noise. Reading the whole view is about four times slower from partial aggregates,
which hold 18,000 rows for 1,500 groups; we had expected them to win everywhere. They remain the choice for single tables, because
they have no lag after a sweep, need no index on the group column, no maintainer and no log traffic, and can be read by writes.

## Joins

| Option | Verdict |
|---|---|
| Maintain the join inside each writer's commit | Puts look-ups on the path of every point write |
| Long-lived dataflows with both inputs in memory | Tens of millions of rows of state, rebuilt after every failure |
| **Stored rows with a progress timestamp, plus the delta at read time** | Chosen. The only state is in tables, and a compare-and-set makes takeover safe |

The delta is computed by the same operators, resumed without state. Aggregates and top-k inside a fragment resume by looking their
changed groups up at both timestamps, which is what makes views on aggregate views incremental.

After a sweep the delta is millions of rows, and hundreds of readers a second must not each compute it. A reader therefore stops at
20,000 rows. It then evaluates the definition if indexes make that cheap, or waits for the maintainer and applies the delta
*backwards* from the later progress timestamp to its own. With a join view of 5.1 million rows, a DELETE of 5 million was digested in
35 s at a load average of 165. Through the view's build, the DELETE and the start of the digestion, reads by key averaged 5 to 10 ms per
5 s interval and point updates 9 to 20 ms, apart from the first interval after the bulk load (204 and 508 ms).

Errors of a maintained fragment all go into one row. If that row or the delta has any, the reader evaluates the definition. Keeping
them per group was rejected: how often a join counts an error depends on its join order, and the reader's order, with its filter
pushed down, can differ from the maintainer's.

## How the planner sees a view

The first idea was to expand views and then recognize stored aggregates in the optimized plan. It is fragile for joins, which the
optimizer reorders into the enclosing query. It would also answer a view's *recomputation* from the view, and so turn every
consistency check into one that cannot fail. Instead a fragment is shown to the optimizer as a table with indexes, which gives it
access paths and join look-ups for free. All storage is derived from the view definitions after each DDL step, so DROP, CASCADE and
DROP INDEX need no code for it.

## Min and max

As additive rows, they need one row per distinct value, and a read passes over all of them: the whole table, for `max(eta)` per
depot. They are stored as an index on the group and the value instead, and read as each group's first row. On 3 million rows one
depot takes 4 ms and all 500 take 274 ms, which is one request per group. A per-key limit in the worker protocol would make that
one request.

## A read at timestamp 0

A query of a view once failed with "snapshot too old" on a stalled machine. History holds were the suspect, but the stall only made the cluster older than its 60 s of history. A filter that contradicts a constant group key reduces a fragment's definition to no rows. The plan then seemed to read no table and was evaluated at timestamp 0, although it still read the stored copy. A view scan now always counts as a read, and constant subplans run at a timestamp that workers refuse from the start, so that a test on a new cluster notices.
