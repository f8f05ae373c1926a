# The memory budget

## Problem

Release 0.2.0 had separate limits for input (25% of the heap), planning (25%), open scans (2 × 25%), dataflows (40%), memtables, the
log and the tail. They added up to more than the heap, and nothing counted pages, change sets, results or computed values. Batches were
bounded by rows. On heaps of 1 GiB, each of these stopped a node with `OutOfMemoryError`: 1,000 open transactions of 3,000 rows, 50
subscribers that do not read, 16 scans of rows of 3.5 MB, and one INSERT of 600 rows of 1 MiB.

## Options

Only the last one was built; the others were rejected by argument.

| Option | Why not |
|---|---|
| Smaller fixed limits for each kind of work | One statement may use a third of the heap and planning a quarter. Separate limits that allow both cannot add up to the gateway's share |
| Watch the collector's free memory | ZGC reports it only after a cycle, and it does not tell whom to refuse |
| Reserve an estimate before a statement starts | No estimate exists for a scan or for `repeat` |
| One pool; refuse whoever finds it full | Concurrent statements all fail half-way, small ones included |
| One pool; count after allocating, and wait above half | Chosen |

Waiting while holding memory can deadlock, so one waiter has priority and grows to the limit, and evicts younger waiters if it must. A
stalled client must not keep priority, so it lapses 100 ms after its holder last grew.

Responses arrive on event loops, which cannot wait. Reads can be repeated, so a page without room is discarded, and requested again after
its memory has been acquired.

A value is computed inside an expression, where an error becomes data that a view stores or a retraction must match. That limit
therefore cannot depend on the state of a pool. It is a constant per row, and semaphores bound how many large evaluations run at once.

## What the first version missed

Each was found by running single statements with values of 60 MB on a heap of 1 GiB, or by reading.

| Miss | Cause |
|---|---|
| `SELECT` of 100 columns of `repeat('x', 60000000)` stopped the node | Queries without tables have their own evaluation, which bypassed the limit per row |
| `to_jsonb(repeat(chr(1), 60000000))` stopped the node | Escapes grow a string sixfold after its length was checked |
| Constant folding | It put a value of any size into a cached plan that was weighed by its text |
| Merging sorted runs | Each run holds one block, and a block is as large as its widest row. Wide rows now merge in several passes |
| Stalled clients and open transactions refused nearly all other large work | They filled the pool to its limit. Open transactions now keep at most half, and wide pages are read two ahead. Stalled clients can still do it |

The first run of `OverloadTest` at scale 10 opened its 15,000 connections within 3 s, during the load, on four cores of a shared machine.
No node stopped and no point write failed, but most logins exceeded the driver's timeout. The test now connects first.

The second run failed a point write with 53000, though not for memory: 13,000 large writes queued ahead of it for the same 1,024 permits.
Statements that only access rows by primary key now have permits of their own.

## Results

Three nodes with heaps of 1 GiB on four cores of a machine whose load average was 55 to 145; one run each. The durations mean little.

| Load | Outcome |
|---|---|
| 300 sessions that each update 2,000 rows by index | All 300 commit; no point write beside them fails |
| One INSERT of 600 rows of 1 MiB; 16 scans of 60 rows of 3.5 MB | All complete |
| `OverloadTest` at scale 10: 10,000 open transactions, 800 stalled clients, 4,000 large statements | No node stops. None of 29,004 point writes fails; the slowest takes 18 s on the flooded gateway and 5 s on the others. All but 11 large statements are refused or time out, and each kind completes alone afterwards |

## Copies of a large result row

`OverloadTest` later stopped a node in a run of the whole suite, and again at twice its default scale. Encoding was neither counted nor
limited: COPY copied a 50 MB value into a builder that doubled for the newline and kept that size, then into a string and into bytes, in
several sessions at once. Large rows are now encoded under the permits of large evaluations, and the builder is trimmed. We found this by
reading, without a heap dump; the test then passed at twice and five times its default scale. A node on four cores had not shown it.
