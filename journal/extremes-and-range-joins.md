# Extremes, and joins without an equality

All timings are from one node on 4 cores of a shared machine at a load average of 50 to 100, so only large ratios mean anything.

## Min and max

A read of a view with `min` and `max` and 125,000 ties ran at 6 per second. Three causes, each fixed by itself:

| Cause | Change |
|---|---|
| Ties were broken by the group column and then by the ascending primary key, which no index yields after a descending value | The order omits group columns, and takes the primary key in the direction of the scan |
| A write carried 128 rows past the extreme, as a claim from a queue does | A group carries 2 |
| Only ascending scans skipped deleted rows, and a keyspace remembered 12 such ranges in all | `DescendingScan`, and ranges by start key for up to 512 keys |

With 64 sessions and 500,000 shipments, `read_minmax_view` ran at 2,644 and 2,983 per second, where `read_sum_view` ran at 13,288. `settle_with_max` ran at
1,475 and 1,614 once warm, beside 1,643 for `settle_balance`, without a retry. The gain from skipping deleted rows is shown only by counts, in `KeyspaceTest`.

What is left of the gap to a sum is one seek and one row look-up per partition for each extreme, and the decoding of a window of index blocks for a maximum.
A maximum still passes the group's NULLs, and a write that reads one passes the deleted rows above it.

## Joins on OR and on ranges

The index narrowed the right rows that were *read*, but they all went into one hash bucket, so every pair was still tested. `JoinRanges` finds the ranges in the
residual, and a bucket sorts its rows by those columns on first use. It needs no index, and the cost model uses it to put the bounded side on the right.
Skipping a pair must not hide an error, so it applies only where the tested conjuncts cannot fail or are evaluated first.

10,000 rows joined to 10,000, on a cold node: the OR takes 1.4 s and the range 0.3 s. The OR looks its keys up in every partition. One read of their span would be
faster here, but would scan most of a large table for a few hundred keys.

## Scans that were slower than in 0.1.0

2 million rows, alternating with release 0.1.0, in ms:

| Statement | 0.1.0 | Before | After |
|---|---|---|---|
| GROUP BY with max | 110 to 163 | 229, 199, 195 | 155, 138, 154, 216 |
| `count(*)` | 40 to 74 | 80, 83, 79 | 66 to 118: no gain |
| `count(*)` of a key join view | 247, 286, 270 | 2,125, 2,005, 1,958 | Not changed |

Decoding only the columns that the aggregate reads gave 175 to 196 by itself; hashing the key array directly and comparing integers without a type switch gave the rest.
The view is slower by design: 0.1.0 stored it, and now it is computed unless it has `WITH (result_table)`. The cause for `count(*)` was not found.
