# INSERT ... SELECT with an identity column cannot spill

**Found by** the independent tester of commits, a model.

**How it showed.** On a heap of 1 GiB, copying 400,000 rows of 1 KB into a table with a `bigserial` column failed with 53200. It succeeded when the
source supplied the ids.

**Cause.** `OrdinalNode` keeps every encoded row of a write in a map on the heap, so that it can retract the same number later.

**Fix.** The numbers move to a `SpillStore` (`SpilledOrdinals`), keyed by the row's hash. So do those of `AscendingOrdinalNode`, which serves
`ORDER BY`; [K131](bug-k131-sorted-identity-insert-catch-up.md) is what remains of it.

**Tests.** `MemoryBoundsTest.insertSelectWithIdentityColumnMayExceedStatementMemory` and `DataflowCostTest.spilledOrdinalsCatchUp`.
