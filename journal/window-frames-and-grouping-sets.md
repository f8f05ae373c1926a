# Window frames and grouping sets

Both reuse operators that already catch up and maintain views: a window function is computed from its partition's sorted array, and grouping sets are a
`UNION ALL` of aggregates. Operators of their own would read the input once and touch fewer rows per change, but each needs a stored state and its own catch-up.
The price is one pass over the input for each set, of which there can be 256.

New keywords were briefly unusable as names, because the rule for names covered a range of tokens that ended before them. `KeywordTest` now tries every keyword.

| 300,000 rows on an overloaded host, median of 3, ms | Three nodes with 1 GB each | PostgreSQL 18 |
|---|---|---|
| `ntile` over all rows | 3,708 | 126 |
| `sum` over 11 rows, in 100 partitions | 2,740 | 217 |
| `max` over 101 rows | 2,211 | 2,177 |
| `percentile_cont` of 100 groups | 1,198 | 124 |
| `stddev` | 83 | 38 |
| `CUBE` of two columns | 92 | 109 |

The large gaps share one cause. A query inserts each row into the sorted tree that a view needs for retractions (`ResidentValues`): that is 19% of the samples,
nearly all in comparisons of rows, and garbage collection is 54%. Sorting encoded keys once would reduce both, for a query that never catches up.

## Hashing and sorting the records

A profile of `ntile` gave the tree 44% of the gateway's samples and garbage collection 26%. Two steps, each a median of 5 runs on the shared, overloaded host, in ms:

| | `ntile` | `sum` over 11 rows | `lag` | Percentile |
|---|---|---|---|---|
| The tree | 3,470 | 2,371 | 1,814 | 1,261 |
| A hash map of decoded rows, a radix sort of key prefixes, and a direct comparison of integers | 1,279 | 1,652 | 974 | 509 |
| Records and partitions stay encoded, in a table that stores the hashes | 561 | 503 | 662 | 253 |

After the first step, garbage collection was 55% of the samples, because a decoded record is about 20 objects, and each collision in the map followed three references. After the second it is 13%.
The same structure serves views and catch-up, so there is no separate path for queries. A change of a group already sorted all of its records.

The result on a quiet machine with 32 cores: three nodes of 4,000 MB and PostgreSQL 18 with `fsync`, one psycopg session. Old and new alternated three times, each figure is a median in ms, and steal was below 0.7 s in runs of about 70 s.
The table is `t (id int PRIMARY KEY, g, v, e)` with 300,000 rows and 100 values of `g`. An outer `sum` consumes each result, and the sums were equal in all runs.

| | Before | After | PostgreSQL |
|---|---|---|---|
| `ntile(10) OVER (ORDER BY v)` | 2,645, 2,281, 2,149 | 439, 460, 465 | 124, 128, 121 |
| `sum(v) OVER (PARTITION BY g ORDER BY id ROWS 10 PRECEDING)` | 1,864, 1,495, 1,552 | 431, 379, 387 | 256, 264, 262 |
| `max(v) OVER (ORDER BY id ROWS 100 PRECEDING)` | 1,874, 1,745, 1,772 | 400, 434, 476 | 2,065, 2,017, 2,050 |
| `lag(v) OVER (PARTITION BY id / 10 ORDER BY id)` | 1,048, 950, 945 | 435, 419, 521 | 158, 153, 155 |
| `percentile_disc` by `g` | 673, 770, 884 | 208, 190, 248 | 100, 97, 97 |
| Ordered `string_agg` by `g` | 1,185, 1,038, 1,150 | 237, 235, 242 | 172, 167, 165 |
| `rank()` over 8 rows | 0.40, 0.38, 0.44 | 0.39, 0.54, 0.48 | 0.20, 0.21, 0.19 |

These did not change, and were timed in the same runs. The host's overload had inflated their [earlier ratios](transactional-ddl.md#timings).

| | Tidemark | PostgreSQL |
|---|---|---|
| Filter and group by an enum | 27, 23, 25 | 26, 22, 20 |
| `ADD PRIMARY KEY`, 1,000,000 rows | 421, 399, 371 | 243, 241, 269 |
| `SELECT nextval` | 0.47, 0.54, 0.79 | 0.16, 0.17, 0.15 |
| `SELECT currval` | 0.27, 0.27, 0.30 | 0.17, 0.16, 0.14 |
| Advisory lock and unlock | 2.19, 2.62, 3.02 | 0.18, 0.17, 0.14 |
| INSERT with `serial` and a domain | 1.65, 1.75, 2.26 | 0.36, 0.39, 0.36 |
| Read by key | 0.24, 0.24, 0.31 | 0.16, 0.21, 0.17 |

What stands in the way:

- One gateway thread receives, sorts and expands all partitions. Its samples are now spread: about 30% each for hashing and for sorting with building the arrays, and 20% for expanding them. More would take flat records and a thread for each partition.
- An advisory lock and its release are one replicated log record each, so that they survive a change of leader. Each costs less than an INSERT. An unlock that returned early could make another session's `pg_try_advisory_lock` fail after it.
- `nextval` in a query calls the leader twice, once for the catalog. `currval` shows that the first call costs about as much as a read by key.
- `ADD PRIMARY KEY` copies each row to three replicas. Its profile is that of any large INSERT, with no part of its own.
