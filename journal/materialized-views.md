# Materialized views

## The problem

A view must be exact at every timestamp, cost a read only what it returns, survive any node's loss, and stay off the path of
point writes, also while a sweep changes 5 million of its input rows.

## Partial aggregates against a table partitioned by group

Both are built, behind one interface, `Plan.ViewScan`.

| | Partial aggregates, the default | Exchange to the group's owner, `WITH (result_table)` |
|---|---|---|
| Stored | One row per group in every partition of the input | One row per group, in the partition that the group hashes to |
| A write | The replica adds to its row while it applies the log | Ten times a second the replicas sum their changes, and a gateway commits the sums to the owners through the log |
| A read | Merges the partitions' rows | The owner's row, plus the input's changes since it was stored |
| Also needs | | An index on the group column, for reads while maintenance lags |

Traffic was `freight` on 3 nodes and 12 partitions, with 1.5 million shipments and events and 2 million holds, at `--scale 0.15`
(900 corrections, 900 reads and 6,000 events a second). Every run verified. Other work kept the 32 vCPUs at a load average of
110 to 220, so absolute times are several times those of an idle machine.

For the first two rows the count views were created in one form or the other, alternately. For the others both forms existed at once,
and pgbench drew its statements from all of them in the same 22 s, so the two columns of one run saw the same noise.

| Three runs each | Partial aggregates | Exchange |
|---|---|---|
| Cores used by the nodes, steady phase | 3.15, 2.91, 3.13 | 3.21, 3.44, 4.06 |
| Correction p99, ms | 56, 51, 56 | 96, 137, 16 |
| Median ms: one depot of `events_by_depot` | 9.5, 5.5, 3.0 | 13.5, 7.6, 4.4 |
| One depot of `shipments_by_depot` | 11.5, 7.1, 4.9 | 12.5, 8.4, 5.0 |
| All of `events_by_depot` | 32, 22, 21 | 19, 16, 8.5 |
| All of `shipments_by_depot` | 95, 66, 55 | 32, 21, 18 |
| UPDATE that reads one depot of `shipments_by_depot` | 16, 11, 7.8 | 38, 20, 11 |

The correction p99 follows the machine's load and decides nothing. Partial aggregates used less CPU in every pair of runs, though
by amounts that vary as much as they differ. They win reads by key, which is all that `freight` sends, because the exchange needs
a second round trip for the recent changes; that gap grows with the input's write rate. They win writes that read the view, which the
sequencer can fold, and have no lag and no maintainer. The exchange wins reads of the whole view by 1.4 to 3 times, since partial
aggregates hold 12 rows per group, and more with more partitions. We had expected partial aggregates to win everywhere.

A first comparison forced the exchange with a `UNION ALL`, and sent every changed row through the gateway. Not built: an owner that
makes reads wait for its frontier. It would save the second round trip and add the maintenance interval to every read.

## Joins

| Option | Verdict |
|---|---|
| Maintain the join inside each writer's commit | Puts look-ups on the path of every point write |
| Long-lived dataflows with both inputs in memory | Tens of millions of rows of state, rebuilt after every failure |
| **Stored rows with a progress timestamp, plus the delta at read time** | Chosen for most joins. The only state is in tables, and a compare-and-set makes takeover safe |
| **Indexes on the inputs, joined at read time** | Chosen for joins on primary keys; see below |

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

## Joins on primary keys

`held_shipments` has one row per hold, so a sweep of the holds is a sweep of the view, which one gateway thread repeats with a
look-up per row. A read by key gains nothing from that work: the correction for recent changes costs as much as the look-ups in the
inputs. Such a view now stores only indexes, and `WITH (result_table)` selects the stored rows. The setup was that of the aggregates,
with a sweep of 1 million holds.

| Three runs each | Indexes | Result table |
|---|---|---|
| Greatest lag in the 15 s after the sweep, s | None | 13, 12, 14 |
| Cores used by the nodes in those 15 s | 3.5, 3.7, 3.2 | 5.1, 5.8, 5.6 |
| Correction p50 in those 15 s, ms | 20, 7.8, 9.0 | 22, 14, 19 |
| Read by key, median ms, paired | 9.5, 5.0, 3.0 | 9.0, 4.9, 3.2 |
| `count(*)` and `max` of the whole view, s | 2.4, 1.7, 1.8 | 0.73, 0.66, 0.70 |
| COPY of the whole view, s | 5.7, 3.4, 4.0 | 1.0, 0.95, 0.75 |

The price is a read of the whole view, 2.5 to 5.6 times slower. The rule is therefore narrow. A join with a filter, an anti join or a
computed column keeps its table: its result may be far smaller than its inputs, or be indexed by the computed value. One check lost
its force: `freight` compares the view with its definition after a run, and the two are now the same plan.

## Writes that read a maintained view

A write computed the groups that it needed from the inputs, because a read set names base tables only. One depot of an aggregate
over a join is 60,000 shipments and as many look-ups, and a query that *joined* the view did the same. But a read of the stored rows
already names base tables: those whose changes it applies. The write now takes exactly these reads of changes as its read set, and
catches up by resuming the same operators. Its own earlier statements are just further changes.

That read set contains all of `holds`, so the sequencer cannot fold it and the write needs a reservation of a whole table, of which
there is a budget. A write therefore still evaluates a group of up to 2,000 rows. Finding that out by trying cost a page of rows from
every worker; the stored count now answers first.

A write that read all of a `max` view fetched 129 candidate rows per group from each of 12 partitions. Partitions now return their
share, the groups share the slack, and a sample of three groups replaces the attempt to read all groups whole.

| 30 million rows, ms, three runs, load average 110 to 195 | Before | With these changes, but without the stored count |
|---|---|---|
| UPDATE that reads one group of an aggregate over a join | 1,589, 1,145, 910 | 93, 193, 134 |
| The same for all 500 groups | Cancelled after 20,000, three times | 110, 85, 67 |
| SELECT that joins one group of it | 2,986, 2,402, 1,297 | 30, 31, 18 |
| UPDATE that reads all of a `max` view | 8,946, 6,479, 2,897 | 1,135, 1,648, 776 |

Under the `freight` traffic above, an UPDATE that read one depot of an aggregate over `held_shipments` committed in a median of 66,
36 and 21 ms, and at most 331 ms; none of 801 failed.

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

## Rules and constants at b39bb77a

### What is stored

A view is split into stored *fragments* and a plan that finishes them at read time.

| Part of the definition | Storage | Cost of a write | Cost of a read |
|---|---|---|---|
| Aggregate or filter over one table | Partial results in each partition, updated as the replica applies the log | One more entry per changed group | Up to one row per partition for each group |
| `min` or `max` of a column, grouped by columns | An index on the group columns and that column | That of an index | Small groups are read whole, many in one request; for groups above about 100 rows, the first rows of each in every partition |
| `ORDER BY ... LIMIT` or `DISTINCT ON` over one table | An index on the group and sort columns | That of an index | The same |
| Key join | Indexes on the join columns and on the view's first column | That of the indexes | One look-up per input for each row |
| Other join, subquery, or aggregate of a join | A hidden table, maintained in the background, and indexes on the join columns | That of the indexes | The stored rows, plus the inputs' changes since they were stored |

A *key join* is a whole definition that selects plain columns from inner or left joins of tables, each on the primary key of one
side, with no other condition. A read computes it from the inputs' indexes, so it has no lag and nothing to rebuild.

An aggregate over `a LEFT JOIN b` that groups by columns of the table `a` and aggregates only values of `b`, as `count(b.id)` does and
`count(*)` does not, is stored as the groups of `a` and the aggregate over the inner join. That makes reads by key and guards fast.
A read of the whole view joins the two, and is about five times as slow as with a result table.

Other `min` and `max`, `DISTINCT` aggregates, `string_agg` and `array_agg` store each distinct value of a group, and a read of
the group passes over them. `ORDER BY ... LIMIT` over a join sorts the stored join at read time.

Hidden tables and indexes are named `$view_storage_N`, and are dropped with the last view that needs them.

A fragment is ordered by its `GROUP BY` columns, or else by the view's columns. `CREATE INDEX` on the view stores a second copy in
another order; on a key join it indexes the table that supplies the first column. An index cannot be unique or start with an aggregated column.

### Maintenance of hidden tables

The hidden tables are spread over the gateways. About ten times a second, a table's gateway computes its change from the
changes of the inputs, looking the other join inputs up at the old or the new timestamp, and commits it together with its
*progress* timestamp. It keeps no other state, so another gateway takes over 3 s after it stops. More than 50,000 rows, such as
those of a sweep, are divided among six threads, unless they reach the view through another view, an aggregate, or the
second input of an outer, semi or anti join. If the history since the progress
timestamp is gone, the table is rebuilt. It is also rebuilt when maintenance lags so far, such as during a bulk load, that a rebuild
reads fewer rows than the outstanding changes, and when a row changes that fails a condition or an input of a join.

A table whose inputs have not changed for half a second is *idle*. Its gateway checks each input of all its idle tables once per
100 ms, and advances their progress together every 2 s.

Reads evaluate the definition while a row exceeds the 4 MiB that a hidden table can hold. They also do while maintenance is
*suspended*, with a warning in the log, because one of its transactions exceeded the memory of a statement, overflowed the stack, met an internal error, or wrote more than both 4 GiB and 64
times what it read. A suspended table is rebuilt after 10 minutes.

### Subscriptions

The rows at the starting timestamp come first, unless `snapshot` is false. With `progress`, a progress row follows each batch of
changes, and one comes every second while there are none. The subscription ends after `UP TO`, or when it is cancelled, when its
query fails, or when DDL changes what it reads: a dropped relation (42P01) or column (42703), a replaced view, a column's type or
`NOT NULL`, the columns behind a whole-row reference such as `to_jsonb(t)`, or the meaning of its text, as when another table or column takes over a name (40001). A query that uses `now()` or random values would change without a write, and is refused with 0A000.
Without `UP TO`, a query that reads no table ends after its starting rows.

To resume on any gateway, keep the last progress timestamp, discard the rows after it, and send
`SUBSCRIBE name WITH (snapshot false, progress) AS OF that_timestamp`. It must be within the
history retention or held by a slot, or the statement fails with 72000. So it does if a table's columns have changed since, and the query has a whole-row
reference, a natural join, column aliases, a `*` in a subquery, or an unqualified name that both a subquery and its outer query have; and if the query names a view or column
that was added since, or whose type has changed. A `*` in the result gives the current columns, and prevents a resumption only if one was dropped, or after DISTINCT. A query that can fail for a row, as one with a division or a
cast can, is first evaluated at that timestamp.
