# Large writes with joins

## Problem

`INSERT ... SELECT` of a join of 2 million rows to 100,000, grouped into 500,000 rows, should take half of PostgreSQL's time. Helper threads
already ran the join, but every row then passed through the hash table of one thread, and the groups spilled at 256 MiB on any heap.
`tidemark workload run large` measures this statement, two others with few groups, and overlapping UPDATEs with a join.

The roofline: the scan takes about 0.05 s on twelve partitions. A hash probe and a group update are two cache misses, or 0.4 s of CPU time for all rows, which
divides among threads. The 500,000 output rows are staged by one thread at about 0.5 µs each, and their commit takes about 0.2 s. That is 0.6 s.

## Options

| Option | Verdict |
|---|---|
| Send the small table to the workers and join there | Pages are stateless, so it needs a cache on each worker. The 4 rows of a group lie in different partitions, so nearly all rows would still reach the gateway. Not built |
| Sum below the join, on the workers | Built. It gains where rows share their join key, as with 500 depots, and nothing for the statement above |
| One aggregate operator per thread, by hash of the group | Changes arrive unconsolidated, so a catch-up would have to buffer them per operator. Not built |
| All threads add to one concurrent table, which the operator keeps | Built, for sums and counts. A helper stops merging locally once that saves less than half of the rows |

Partial sums keep the layout of the table's row. A group of *n* rows becomes one row with the totals, and one with zeros and the multiplicity *n* - 1. Joins,
errors and catch-ups then need no change, because every count is still that of the real rows. Additive rows through the join would have counted an error once per group.

## Profile

CPU time per statement on the gateway's node, with the shared table, a heap of 2 GiB and one helper, on four shared cores:

| Part | Seconds |
|---|---|
| Garbage collector | 5.1 |
| The statement's thread | 2.2, of which 0.52 measure rows for their batches |
| The helper | 1.5, of which 0.57 update groups |
| Its worker's scan, look-ups and sorting | 0.7 |

We had expected hashing to lead. The collector marks every live group in each young cycle, and a group was 16 objects; it is now 6. Rows were measured
with a pattern switch, which now follows two plain tests.
