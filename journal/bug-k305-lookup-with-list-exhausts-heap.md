# K305: a join's look-up with an IN list exhausted the heap

**Found by** the independent tester of views and queries, a model.

**Symptom.** `LEFT JOIN scans c ON c.shipment_id = s.id AND c.truck_id = ANY($1)`, with an index on `(truck_id, shipment_id)` and 10,000 values, stopped a node with a heap of 1 GiB.

**Cause.** `TableAccess.createLookup` built every combination of a batch's join keys and the list, and a live scan kept all of them. Nothing counted them.

**Fix.** `ScanNode` reads about 8,192 combinations at a time, and tracks the join keys and the lists separately. Above 65,536 combinations in a batch, or 524,288 of a primary key, a look-up leaves the lists to the filter.
Its sibling, `c.shipment_id IN (s.id, s.id + 1)` with the same list, stopped the node too. `CorrelatedScanNode` must keep those keys, so it now counts them row by row, and that query gets 53200.

**Cost.** If a list is on the first column of the index, each such batch scans the table. Other look-ups than those of `ScanNode` still build up to these limits at once.

**Test.** `ListLookupTest`.
