# K255: a harmless ADD COLUMN ends some subscriptions

**Found by** the independent tester of the fix of [K251](bug-k251-subscription-resumed-after-rename.md), a model. That fix caused it.

**Symptom.** A subscription to `row_number()` or DISTINCT ON over `SELECT *` in a subquery ends with 40001.

**Cause.** A subscription breaks ties by all columns, so the new plan has other terms even where a key decides every tie.

**Fix, in part.** The terms are compared only if the text names other columns than before, which covers queries without `*`.

**Open.** The comparison would have to ignore the sort columns after a unique key.

**Test.** `CatalogChangeTest.subscriptionToAWindowOverAllColumnsOutlastsAnAddedColumn` is expected to fail.
