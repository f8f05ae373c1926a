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
