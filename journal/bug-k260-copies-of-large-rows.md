# Concurrent sorts, groups and joins of large rows exhausted the heap

**Found by** the independent tester of large statements, a model.

**How it showed.** Thirty sessions that sorted or grouped stored rows of 3.5 MB stopped a node of 1 GiB with `OutOfMemoryError`. So did eight with
`count(DISTINCT x)`, `max(x)` or a window over computed values of 60 MB.

**Cause.** The fix of K72 exempted rows up to 8 MiB, but 32 statements with eight copies of 4 MiB each fill the heap. Only a sort counted what it
read from a `SpillStore`. A worker encoded its keys after their evaluation had released its memory, and reduced a large stored row on the calling
thread, of which there is one for each local statement.

**Fix.** `LargeRowCursor` counts from 256 KiB, and keeps its headroom between stored rows. `SpillStore` counts for all its readers. `WorkerCall`
waits for the room of a wide page's copies before it holds the page. A worker reduces large rows in its pools, and counts computed keys until the
read ends. Long texts are encoded in chunks, a block of one entry is not copied, and `min` and `max` discard a large value at once.

**Failed attempts.** The lower threshold alone left the window functions failing, and refused up to 9 of 30 groupings, because each waiter held a
page. Reserving the whole size of a computed page left a worker on the same node no room to compute it.

**Cost.** Fewer such statements run at once. Some concurrent joins of large rows still get 53000.

**Tests.** `LargeValuesTest.concurrentOperatorsOnStoredRowsStopNoNode`, `concurrentAggregatesOfComputedValuesStopNoNode` and
`maximumKeepsOneLargeValue`; `Utf8ChunksTest` checks that the encodings are unchanged.
