# A sorted INSERT ... SELECT with an identity column needs its rows in memory to renumber them

**Found by** the developer who fixed K79, a model.

**How it shows.** `INSERT ... SELECT ... ORDER BY` into a table with an identity column fails with 53200 and writes nothing, if its rows exceed the
statement's memory and a concurrent write adds a sort key before the last one.

**Cause.** Identity values ascend in the order of the sort, so the new row needs the numbers of its neighbors and may renumber its successors.
`SpilledOrdinals` finds rows only by their hash, so `AscendingOrdinalNode` moves all of them back to memory.

The independent tester of sweeps, a model, showed the same with `UNION ALL`, whose branches the plan sorts.

**Fix.** `SpilledSlots` keeps rows and free numbers on disk, in the order of their sort keys. A free number has a sort key too, so a new row needs only
the slots that follow it and no predecessor. The one renumbering with gaps streams from the old store into a new one. It also starts only after four
shifts per new row, which spares sorts with few keys.

**Cost.** The first new key in the middle sorts a second copy of the rows on disk. As in memory, many new keys at one position use up the nearby gaps,
and each later one there then shifts all of them.

**Test.** `SpilledOrdinalsTest.numbersOfASortStayUniqueAndAscending` and `ContendedWriteProgressTest.sortedInsertSelectWithIdentityColumnCatchesUpWithANewFirstRow`.
With the fix reverted, the first gets 53200 for all 16 seeds, and the COMMIT of the second fails.
