# A sorted INSERT ... SELECT with an identity column needs its rows in memory to renumber them

**Found by** the developer who fixed K79, a model.

**How it shows.** `INSERT ... SELECT ... ORDER BY` into a table with an identity column fails with 53200 and writes nothing, if its rows exceed the
statement's memory and a concurrent write adds a sort key before the last one.

**Cause.** Identity values ascend in the order of the sort, so the new row needs the numbers of its neighbors and may renumber its successors.
`SpilledOrdinals` finds rows only by their hash, so `AscendingOrdinalNode` moves all of them back to memory.

**Open.** Renumbering the spilled rows at each such change would never catch up with a steady writer. It needs a store that finds a key's
predecessor, and free numbers that spill too.

**Test.** `KnownMemoryIssuesTest.sortedInsertSelectWithIdentityColumnCatchesUpWithANewFirstRow`, expected to fail.
