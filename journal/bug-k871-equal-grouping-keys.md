# K871: equal grouping keys are resolved differently than in PostgreSQL

**Found by** the developer who fixed [K812](bug-k812-negated-predicate-matches-grouping-key.md), a model, in a comparison with PostgreSQL.

**Symptom.** With `SELECT a, a ... GROUP BY GROUPING SETS ((1), (2))`, PostgreSQL's `ORDER BY 2` sorts by the first output. With `CUBE (y, x)` over two outputs `a + 1`, it takes `(a + 1) * 2` from the first output,
and Tidemark from the first key of GROUP BY.

**Open.** No fix was tried. `KnownSqlIssuesTest.equalGroupingKeysAreResolvedAsInPostgres` is the expected failure.
