# Many distinct row errors exhausted the heap

**Found by** the independent tester of views and a tester who followed up leads, both models.

**How it showed.** A view of `make_time(0, 0, seconds)` over millions of failing rows stopped its reader's gateway, or all workers. A load of
distinct invalid values stopped the gateways of its subscribers.

**Cause.** A group counts each distinct error, and `summarizeError` removed only quoted values from a message. A catch-up collected all errors in
detail before it bounded them.

**Fix.** The summary also omits numbers, and the one message that held unquoted text quotes it. A catch-up keeps 1,024 new errors in detail and sums up the
rest. Stored errors cancel by their text, so this relies on the upgrade, which rebuilds all aggregates and hidden tables.

**Cost.** The error of a view or an aggregate no longer shows the offending number. A new message with unquoted text would bring the bug back.

**Tests.** `DataflowCostTest.accumulationCountsErrorsWithoutTheirNumbers` and `catchUpKeepsFewErrorsInDetail`.
