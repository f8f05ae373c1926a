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

A value is computed inside an expression, where an error becomes data that a view stores or a retraction must match. The first version
therefore had a constant limit per row, and semaphores for large evaluations. [It was replaced](#computed-values-in-the-pool).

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

## Computed values in the pool

The limit of 200 MiB per row refused what 0.2.0 had completed, such as a text split into 4 million elements, and the values were outside every share.

| Option | Verdict |
|---|---|
| A larger constant | It must fit the smallest heap, while 0.2.0 allowed a third of any heap |
| A limit that follows the heap, still as an error row | Nodes with different heaps would retract errors that were never inserted |
| A separate share for values | No third of the heap is left for it |
| Count them in the pool, and make a lack of memory an *abort* that never becomes a row | Chosen |

Worker threads are shared, and statements that hold memory wait for them, so they never queue: a read is refused and repeated, and a view's
catch-up repeats the row. A session's transactions, values and results now share one root context. With separate roots a statement could queue behind itself.

We ran 49 single statements on 0.2.0 and on this version, with heaps of 1 GiB: splits, arrays, `jsonb`, `string_agg`, values of 60 MB, rows of 4 MB, and COPY in both directions.

| Result | Statements |
|---|---|
| Both complete | 45, among them an array of 5 million elements, a set of 10 million, and a row of four values of 60 MB |
| 0.2.0 loses the node, this version completes | 2: nested functions of 60 MB, and a self-join on values of 4 MB |
| 0.2.0 completes, this version answered 53200 | 2: an array of 10 million texts, and `array_agg` of 2,500 copies of one text of 100 kB |

The documented limit of 0.2.0 was a third of the heap. The first array takes about half of it, and is still refused; 5.7 million texts fit.

We first blamed the second refusal on the array's encoding. The cause was the key that preserves the input order: it makes equal rows distinct, where 0.2.0 stored one with a count.
The key is now omitted if it cannot change the result, because each argument is constant or a sort key. Without `ORDER BY`, repeated values still count like distinct ones:
`array_agg(n % 10)` of 3 million rows completed in 0.2.0, and gets 53200 on 1 GiB.

Sorting such an array stopped the node, and so did sorting `ARRAY[x, x, x]` of 50 MB each, because a sort encodes a row several times before it counts it. One encoding is now limited to a twelfth of the heap.

## Waiting instead of refusing

At ten times its sizes, `OverloadTest` had completed 11 of 4,000 large statements. Each step was measured once, on four shared cores.

| Cause | Change | Effect |
|---|---|---|
| Clients that do not read kept their permits and most of the pool for good | After 3 s they lose their session, if others wait. Idle work keeps a quarter of the pool, not half | With the next row: 94 of 300 UPDATEs at scale 1 |
| Fixed timeouts refused a queue that was advancing | A timeout starts again with each grant | |
| Hundreds of statements allocated a first batch and then waited with it, which filled the queue | While 64 wait, a new statement queues before it starts | With the next row: 283 of 300, in a script with most of those loads; 80 of 3,000 at scale 10 |
| A large waiter evicted hundreds of small ones | The first waiter is the oldest that fits without evictions | |
| No permit was freed for 30 s, because their holders queued for memory behind statements without one | The queue for permits also counts the progress of that for memory | Alone it was worse: 9 UPDATEs after several minutes, and the run was stopped |
| 15,000 sessions, idle transactions and the share of small work, which was subtracted twice, left no waiter room | Idle work keeps a quarter of what the sessions leave | All 3,000 UPDATEs at scale 10 |
| A value of 50 MB was computed without room for its copies, and then could not be encoded | It waits for three times its size | |

Two of these runs failed, on a login that timed out or found no log leader, while another cluster ran on the same cores. The first also had a leader election.
The collector stalled allocations for up to 0.8 s in the script.

### The last runs at scale 10

| Version | Test | UPDATEs of 3,000 | Slowest point write |
|---|---|---|---|
| Before the last three changes | Passed, and each kind of statement then completed alone | 80 | 24 s on the flooded gateway, 1.1 s elsewhere |
| With them, beside other clusters on the same four cores | **Failed**: 104 queries got 57P03, because the log leader did not answer, and one login failed. No point write failed | 3,000 | 10 to 14 s on all gateways |

We traced it in two runs side by side, each on four cores of its own, with a client that read one row twice a second. For the first 40 s the flooded node's heap was
75 to 99% full, and single allocations stalled for up to 2.2 s. A session whose statement waits takes about twice the 8 KiB that it counts. The node's one event loop read its sockets only after
every runnable session had run, which took 7 to 10 s, while the call for a snapshot times out after 2 s. The loop now passes the queue after 50 ms.

| Loop | Slowest read in those 40 s | Login |
|---|---|---|
| Waits for all sessions | 30.3 s; after 30 s a failed attempt means 57P03 | 57P03 after 21 s |
| Passes them | 8.2 s | Completed in 16 s |

Afterwards the processors were nearly idle for five minutes, because the queue for memory advanced by about one stalled client in 3 s. In the failed run, 2 of about 1,260 large queries completed: the others reached their timeout of 120 s in a queue that took
over 10 minutes, or were refused. Most of that queue were 10,000 transactions that ran and were then refused as idle work. Refusing those before they run would shorten it.

The five cases of widening views and indexes also ran with ten times their rows, up to 20 GB of view rows for each replica. Every statement completed, and all nodes served
for the 15 to 35 s that they were observed afterwards. The cases do not wait until the views are built.

## Rules and constants at b39bb77a

All statements on a node count in one pool, which is 41% of the heap: the statements' share without the plan caches.
A computed value above 256 KiB counts before it is allocated, and so do the copies of a row above that size that is sorted, grouped or joined. What happens when the pool fills depends on how much the statements of a session hold:

| They hold | Rule |
|---|---|
| Up to 32 KiB, like a point write | They never wait and are never refused |
| Up to 256 KiB | They have the last eighth of the pool, which larger work cannot take |
| More | Once large work uses half of the pool, operators spill, scans stop reading ahead, and work that grows waits, oldest first. Four statements of up to a 32nd of the pool may pass at a time, except scans and streams |
| More than seven eighths of the pool | 53200 |

A waiter gets 53000 if no waiter has advanced for 30 s, if it has not fitted beside open transactions for as long, if an older statement needs the memory that it or its parameters hold, or at once if the waiters
already hold half of the pool or are more than 3,000 per GiB of heap. While 64 or more wait, new statements join them before they start, except those by primary key. A worker does not wait for the memory of a value: the read moves to another replica, or is repeated.

The rows of open transactions together keep a quarter of what the sessions leave of the pool, or an eighth beside one transaction that needs more. Past that, a large
write inside `BEGIN` gets 53000. So it does once the texts and parameters of their writes, including those that failed, take five eighths of the pool. A client that stops reading, fetching from a cursor, or sending a request or COPY data only suspends its own statement.
After 3 s, its session ends with 53000 if another statement waits for what it holds: a stream, a large result, memory past that quarter, or memory without which that statement cannot run. If its pipeline has committed a transaction, the code is 40003.

### Shares of the heap

Give a node with all roles a heap of at least 1 GiB. The node divides it into shares, and leaves the rest to the garbage collector.
On a node with fewer roles each share grows by up to 35%.

| Share | Of the heap | Holds | When it is full |
|---|---|---|---|
| Statements | 44% | Sessions, plans, statements, open transactions and unread results; large computed values, also those of a worker | Large work waits, spills or is refused |
| Worker | 19% | Memtables, apply and read responses | Memtables are flushed, and apply and reads wait |
| Log | 12.5% | Entries on their way to the disk and to followers | The replica refuses further entries |
| Sequencer | 6.25%, at most 128 MiB, or 1 GiB on a node with only the log role | The tail | The oldest changes leave it |
