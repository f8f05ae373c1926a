# K556: every reader of changes hung after a range deletion

**Found by** the independent testers of the core and of the design, both models. After a DELETE of a tenth of 2 million rows by age, a COMMIT, a subscription and the change feed each made no progress for a minute.

**Cause.** The history finds the rows of a sparse deletion through its index, and returns them by primary key. `RangeRows` scanned and sorted the whole index range for every page. That used up the page's time, so each had 32 keys.

**Fix.** `PageSetups` keeps the sorted keys until they have been unused for a minute. If it has no room, the pages scan the table instead, which yields the same order. It refuses new values instead of evicting old ones, because readers that displace each other would be quadratic again. A longer time slice was not tried: it leaves the work quadratic.

**Cost.** Up to a 32nd of a worker's heap, outside its other budgets.

**Test.** `RangeDeletionTest.pagesOfADeletionThroughAnIndexSortItsKeysOnce`, in the worker.
