# K554: a write with `max` or the top rows by group moved every row to the gateway

**Found by** the independent tester of limits, a model, and by the run at full scale.

**Symptom.** CREATE TABLE AS of `max()` by group took 10 to 25 times as long as its query. A write of the newest row of each of 50 groups got 53200 past 1.5 million input rows.

**Causes.**

1. Workers reduced extremes only in executions that retract no row, so a write received each distinct value.
2. `TopKOperator` kept every row of a dataflow that advances, and a resident group never spilled.
3. CREATE TABLE AS was planned like a stored view, without the rewrites of other statements. A filter on `row_number()` therefore collected whole partitions. We found this only by measuring, after the second fix.

**Fixes.**

1. A page has one `TopValues` for each group and extreme: the exact signed counts of its four most extreme values, and a bound for the rest. Such summaries add in any order, so the same
   reduction serves the scan, the changes and the transaction's own writes. If all known values of a group are retracted, `FallbackNode` scans again with 64 values, and then with all.
   A scan of up to 8,192 values is read as before, so that the sequencer can fold it. Queries inside a transaction use the summaries too. They need cluster version 0.6.
2. A group keeps its window and two more rows in memory. Later rows go to the operator's store, which is read only if the window reaches into it. That alone ended the 53200, but took 4 to 5 times as long as the query
   for ascending times. So for a scan, and a window of up to 100 rows, the workers also summarize whole rows.
3. Its plan has the rewrites of an INSERT, without row counts.

4 million rows on three nodes that shared four overloaded cores; seconds for the query and then CREATE TABLE AS, which alternated. The first pair of the cold cluster is left out.

| Statement | Before | After |
|---|---|---|
| `count` and `max` in 1,000 groups | 1.4, 19.5; 1.3, 18.4 | 0.71, 1.33; 0.63, 1.23 |
| `max` in 50,000 groups | 5.5, 18.9; 4.9, 17.9 | 4.2, 8.2; 4.1, 7.7 |
| `max` in 500,000 groups | 5.3, 17.1; 5.9, 12.5 | 4.8, 10.8; 4.9, 10.4 |
| DISTINCT ON in 1,000 groups | With the store alone: 2.9, 13.2; 2.7, 13.0 | 3.0, 2.4; 2.8, 2.3 |
| `row_number() <= 3` in 7 groups | The same: 2.4, 9.7; 1.9, 10.1 | 2.3, 0.71; 1.9, 0.79 |
| DISTINCT ON in 100,000 groups | Not run | 11.0, 24.9; 10.5, 18.7 |

At full scale, under the full load on disturbed machines, CREATE TABLE AS over 300 million events took 61 s and its query 46 s, in one run.
In other local runs the first ratio was 1.5 to 2.4. Beside the query's work, a write pays for larger pages, the abandoned first read and its commits.

| Option for extremes | Verdict |
|---|---|
| The existing reduction, applied to insertions and to retractions separately | Needs no new message, but has no counts. Every update of a row that holds the maximum, and with few distinct values every update at all, would cause a scan. Not built |
| A hint, and then a read above each group's threshold | Two scans, and every inserted `now()` passes the threshold. Not built |
| Read only the exhausted group again | Without an index that is a scan too, and a deletion that exhausts one group usually exhausts all. Not built |
| 36 values for each group on the gateway, measured after each row | 10 to 12 s for 50,000 groups. Eight values and a running size took 8 s |

**Wrong guess.** The first measurement showed no gain at all. Plans are compiled with a restricted catalog, which had no cluster version.

**What remains.** If deletions keep removing the extreme of every group, as an expiry does to `min(created_at)`, the write ends up with all values, after two wasted scans.
Extremes and top rows over a join, or by computed columns for the latter, also pass through the gateway.

**Cost.** The output of such an operator is also kept in a store, for the correction after a scan.

**Tests.** `LargeGroupTest`, `DataflowPropertyTest` and `LargeGroupWriteTest`. The planted bug is `summary-ignores-bound.patch`.
