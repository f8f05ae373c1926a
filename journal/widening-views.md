# Views and indexes that widen rows

## The problem

Replicas of release 0.2.0 derived every index and local view on the apply thread, or in batches that were sized by their input.
With heaps of 1 GiB, `INSERT INTO depots SELECT n, 1000000 FROM generate_series(1, 2000) n` under a view of `repeat('#', count)`
stopped all three nodes, and again at every restart, because the entry was committed. An added column's default, a join and a
set-returning function widen rows in the same way.

## Options

| Option | Result |
|---|---|
| Refuse the write | Not possible: the gateway does not evaluate views, and a view can be created after the rows |
| Stream the deltas to runs on the apply thread | Bounds the heap, but every table waits while gigabytes are written. Not built |
| Drop the keyspace and build it again | The mechanism existed, for an index that is newer than a stage. It costs the whole table for each wide transaction |
| Defer the changes, and catch up from the history | Chosen. It needs no queue in memory, and also replaced that rebuild |

Derived keyspaces only accelerate reads, so the budgets may use a clock and differ between replicas. Only the size limit of a
view's row changes results, and it is a function of the values alone.

A deferred range becomes one layer, so the timestamps inside it are never readable from the keyspace. Raising its `since` instead
would have failed paged reads that had started earlier.

## What else had to be bounded

Each was found by reading, or by a variant of the first case on three nodes with heaps of 1 GiB that shared four cores of a busy
machine. Times are single runs, and give the longest point UPDATE of another table.

| Variant | Cause | Change | Before; after |
|---|---|---|---|
| Rows of 8 MB | A view's row was its key, and every open run kept its first and last key on the heap | Keys are cut at 1,024 bytes; cursors leave large values in the file | From reading; 0.46 s |
| 200 rows of 60 MB | The byte budget was checked after the value had been computed | Functions charge a `WorkBudget` before they allocate | 7.4 s; 0.30 s |
| 30 columns of 60 MB | Keys were still computed after the row had exceeded the limit | They are skipped | 89 s; 0.26 s |
| 100 views, 8,000 rows of 2 KB | Each view used its whole budget before it gave up | A failure halves the next budget | 5.8 s; 1.5 s |
| Primary keys of 3 MB | A merge held one key for each run; a stage's read set held 16,384 keys | Only the current key is whole; read sets are bounded in bytes | Out of memory; 2.1 s, and the INSERT of 900 MB reached its timeout of 70 s |

The first guess for the last variant was the merges alone. The node that failed was always the gateway of the statement, which
should have pointed at the read set sooner.

The sequencer's deterministic step costs were considered for the apply thread too. They charge `power` or `ln` of a numeric as
unbounded, so an ordinary view with one of them would have deferred every transaction.

## A row that is too large

Storing it as an error under a NULL key, like a division by zero, would hide it from a read that filters on that key, while a
replica that scans the table would report it. The keyspace therefore only counts such rows, and is not read while there are any.

A hidden table cannot give up on one replica, because its rows travel through the log. Its maintainer stops instead, and stores
that as a negative progress timestamp. Deleting the progress row would have let a slow rebuild on another gateway commit against
different contents.

## What remains

A staged INSERT of 4 million narrow rows under a `jsonb_build_object` view still delayed the other table by 8.3 s with a budget of
500 ns per byte, and by 4.2 s with 150 ns. The apply thread waits for the sorting of chunks, whose threads have a low priority, and
the machine's load was above its number of cores.

## Rules and constants at b39bb77a

A view's expressions or an added column's default can make it any number of times larger than the log entry, so the work that the
apply thread does or waits for has a budget:

| Changes | Budget of one index or aggregate |
|---|---|
| A small transaction | At most half of what its log entry has left of the replica's memtable share, and 25 ms of CPU time |
| A batch of staged chunks | 8 times their size, and 150 ns of CPU time per byte |

Past its budget, the index or aggregate *defers* that change and the following ones. A background thread sorts them from the history
into one layer, while the apply thread continues with new changes. Builds and these catch-ups sort in 6 MiB of heap. One that lacks
disk space stops with a warning, and starts again once there is room. One with a row whose values exceed the
pool for statements, or whose evaluation overflows the stack or meets an internal error, stops until the next restart.
A checkpoint omits an index or aggregate that is behind, so a restart builds it again.
