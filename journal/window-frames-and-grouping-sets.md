# Window frames and grouping sets

Both reuse operators that already catch up and maintain views: a window function is computed from its partition's sorted array, and grouping sets are a
`UNION ALL` of aggregates. Operators of their own would read the input once and touch fewer rows per change, but each needs a stored state and its own catch-up.
The price is one pass over the input for each set, of which there can be 256.

New keywords were briefly unusable as names, because the rule for names covered a range of tokens that ended before them. `KeywordTest` now tries every keyword.

Known difference: with grouping sets, a column that depends on a grouped primary key gets 42803 even if every set has that key.
