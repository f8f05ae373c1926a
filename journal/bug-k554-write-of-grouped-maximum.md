# K554: a write with `max` or the top rows by group moved every row to the gateway

**Found by** the independent tester of limits, a model, and by the run at full scale.

**Symptom.** CREATE TABLE AS of `max()` by group took 10 to 25 times as long as its query. A write of the newest row of each of 50 groups got 53200 past 1.5 million input rows.

**Causes.**

1. Workers reduced extremes only in executions that retract no row, so a write received each distinct value.
2. `TopKOperator` kept every row of a dataflow that advances, and a resident group never spilled.
3. CREATE TABLE AS was planned like a stored view, without the rewrites of other statements. A filter on `row_number()` therefore collected whole partitions. We found this only by measuring, after the second fix.

**Fixes.**

1. A page has one `TopValues` for each group and extreme: the exact signed counts of its four most extreme values, and a bound for the rest. Such summaries add in any order, so the same
   reduction serves the scan, the changes and the transaction's own writes. If all known values of a group are retracted, `SummarizedExtremesNode` scans again with 64 values, and then with all.
   A scan of up to 8,192 values is read as before, so that the sequencer can fold it. Queries inside a transaction use the summaries too. They need cluster version 0.6.
2. A group keeps its window and two more rows in memory. Later rows go to the operator's store, which is read only if the window reaches into it.
3. Its plan has the rewrites of an INSERT, without row counts.

| Option for extremes | Verdict |
|---|---|
| The existing reduction, applied to insertions and to retractions separately | Needs no new message, but has no counts. Every update of a row that holds the maximum, and with few distinct values every update at all, would cause a scan. Not built |
| A hint, and then a read above each group's threshold | Two scans, and every inserted `now()` passes the threshold. Not built |
| Read only the exhausted group again | Without an index that is a scan too, and a deletion that exhausts one group usually exhausts all. Not built |
| 36 values for each group on the gateway, measured after each row | 10 to 12 s for 50,000 groups. Eight values and a running size took 8 s |

**Wrong guess.** The first measurement showed no gain at all. Plans are compiled with a restricted catalog, which had no cluster version.

**What remains.** If deletions keep removing the extreme of every group, as an expiry does to `min(created_at)`, the write ends up with all values, after two wasted scans.
So does an extreme over a join. Top rows without an index still pass through the gateway, as those of a query do.

**Cost.** The output of such an aggregate is also kept in a store, for the correction after a scan.

**Tests.** `LargeGroupTest`, `DataflowPropertyTest` and `LargeGroupWriteTest`. The planted bug is `summary-ignores-bound.patch`.
