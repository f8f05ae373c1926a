# A query by key with a long list returned one row

**Found** by a tester model that read the fast path, before any release had it. On a table with the primary key `(tenant, id)`,
`WHERE tenant = 1 AND id = ANY($1)` with more than 65,536 elements returned one row instead of 100.

**Cause.** Beyond that many combinations, `AccessPathEvaluator` leaves the further columns to the filter, so the read had one key of the column `tenant`.
`KeyQuery` checked only the number of keys, and kept the last row. Its seeded test had no composite key. Worse, that test never reached the fast path: the path required the same catalog
object before and after the refresh, and the simulated leader always sends a copy. That showed only when the new case passed without the fix.

**Fix.** It requires a single value of the whole primary key, and compares plans instead of catalogs. Both cases of `KeyQueryTest` now fail if the path is broken.
