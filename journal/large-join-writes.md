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

## Results

Three nodes on an idle machine with 32 cores. The ingest is 40,000 rows/s, beside 1,000 small `INSERT ... SELECT`s per second on a view of the same join. Three alternating
runs, each on a new cluster; the changes were measured only together. Seconds, with the cold first execution in parentheses:

| 2 million rows into 500,000 groups | Before | After |
|---|---|---|
| Idle | 3.01, 2.92, 2.81 (3.6 to 3.8) | 1.90, 1.66, 2.05 (2.5 to 3.0) |
| Under ingest | 5.04, 4.54, 4.89 (4.6 to 8.8) | 2.45, 2.51, 2.91 (4.4 to 4.8) |

Ingest and the small writes kept their rates, with a p99 of 14 to 21 ms in the second executions and up to 113 ms in the first. One run with 10 million rows took 7.3 s idle and
10.5 s under ingest, which is 1.44 times as long; ingest and small writes kept up, with a p99 below 19 ms. All these runs verified.

Against PostgreSQL 18 with quorum commit, alternating. The comparison reached its time limit in the third round, so these are Tidemark's second and third runs and PostgreSQL's first two:

| Seconds | Tidemark | PostgreSQL | Goal |
|---|---|---|---|
| 500,000 groups | 1.40, 1.42 | 2.45, 2.33 | 1.7 times as fast; the goal of 2 is missed |
| The same under ingest | 2.43, 2.19 | 2.57, 2.82 | 1.5 to 1.7 times its idle time; the goal of 1.5 is missed |
| 5,000 groups | 0.65, 0.65 | 0.57, 0.51 | Slower |
| The same under ingest | 0.88, 0.80 | 0.57, 0.58 | |
| Four overlapping UPDATEs in sequence | 2.36, 2.22 | 6.59, 4.61 | |
| The same at once | 2.04, 2.18 | 8.18, 6.33 | 0.9 to 1.0 times their serial time; met |

## What limits it now

There is no profile of the last version. With 5,000 groups the scan and the join take 0.65 s, so the other 0.75 s belong to the large number of groups: their creation, their output on one
thread, and the commit. Under ingest one thread also catches up, and stages two rows for each changed group. The next steps are to build the output rows on the helpers, to share one
copy of the small table among them, and, for few groups, to join on the workers.

## Two scans against release 0.1.0

One node, 1 million shipments, three alternating runs on four cores that another cluster also used. CPU time of the node in milliseconds:

| Query | 0.1.0 | Now |
|---|---|---|
| GROUP BY with `max` | 229, 231, 230 | 274, 285, 228 |
| `count(*)` of a join view | 188, 476, 242 | 4,162, 4,592, 4,321 |

The second is far slower, and we have not found out why. We did not check that the view was built, so the queries may have evaluated its definition.
