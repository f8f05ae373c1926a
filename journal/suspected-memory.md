# Suspected gaps in the accounting of memory

A model checked each suspicion. Those that repeated are K230 to K235.

| Suspicion | Result |
|---|---|
| 60 natural joins of 1,500 columns ignore a timeout | Not reproduced since K74. With a timeout of 1 s on a heap of 1 GiB, inner, left and full joins, their EXPLAIN and both kinds of view ended within 1.2 s |
| 180 correlated subqueries ignore a timeout | Not reproduced. As columns, in a sum, in CASE, in COALESCE and in a materialized view they ended within 1.1 s, and nested 15 to 60 deep within 1.4 s. In AND, in OR and nested 180 deep they get 54001 at once |
| The keys of `ContentionTracker` are unbounded | K132 limited them to 8 MiB, and `ContentionTrackerTest` checks that. Only the code was read |
| The cache of patterns is unbounded | K74 limited it by its estimated size, as is the cache of compiled classes. Only the code was read |
| No test covers the count of a plan that is prepared | `MemoryBoundsTest.preparedStatementsCountTheirExpandedPlans` does |
| `regexp_count(repeat('a', 40000), 'a\|a.*b')` cannot be cancelled | Not reproduced. It takes quadratic time, but a timeout of 1 s ended it within 1.1 s in a query, a filter, a write, a default, a check and a view's definition, as did a cancel request |
