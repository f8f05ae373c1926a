# K557: a skip scan and `= ANY (ARRAY(SELECT ...))` took quadratic time

**Found by** the independent testers of the core and of limits, both models. A skip scan of 2 million rows was cancelled after 40 s where a full scan took 2 s, and a DELETE of 100,000 keys from an array after 20 s.

**Causes.** `PrefixEnumerator` listed up to 2,048 values of the first column for every page, within the page's time. The join compared each row with the whole array.

**Fixes.** The pages after the first share their ranges through `PageSetups`. A page that does enumerate gets twice that time again for its rows, and an event loop leaves the read to a pool after 256 entries. Enumerating from the page's token was rejected: an ordered skip scan keeps the index of its range in the token, which replicas of 0.5.0 must still understand.

`= ANY` and `<> ALL` of an array subquery are bound as the comparison with the subquery itself, which has the same result, also for NULL and for no rows.

**Cost.** A subquery with an array column is now accepted there, or gets 42883, where it got 0A000. An array that comes from a scalar subquery, as in `= ANY ((SELECT array_agg(id) ...)::bigint[])`, is still searched for each row.

**Tests.** `RangeDeletionTest.pagesOfASkipScanShareTheirRanges` in the worker, and `OptimizerTest.comparisonWithAnArrayOfRowsIsPlannedAsASubquery`.
