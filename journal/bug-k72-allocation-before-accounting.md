# Sorts of large rows and array_to_string allocate before they count

**Found by** the independent tester of overload, a model.

**How it showed.** `array_to_string` of 200 values of type `char(10000000)` stopped a gateway with `OutOfMemoryError`. So did eight concurrent sorts
by a key of 78 MB.

**Cause.** `ArrayFunctions` formats all elements before their total length is checked, and the array counts without its padding. A sort encodes and
copies its key before it counts the bytes in the `MemoryPool`.

**Fix.** `array_to_string` counts its result element by element. Sorts, groups and joins read their input through `LargeRowCursor`, which waits for
room for the copies of a row above 8 MiB before it yields the row. That headroom shrinks as the operator counts what it keeps, so a statement that
fitted alone still does.

**Tests.** `MemoryBoundsTest.arrayToStringOfPaddedValuesStopsNoNode` and `concurrentSortsOfLargeRowsStopNoNode`.
