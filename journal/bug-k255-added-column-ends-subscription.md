# K255: a harmless ADD COLUMN ended some subscriptions

**Found by** the independent tester of the fix of [K251](bug-k251-subscription-resumed-after-rename.md), a model. That fix caused it.

**Symptom.** A subscription to `row_number()`, DISTINCT ON or LIMIT over `SELECT *` in a subquery ended with 40001.

**Cause.** The new plan had other terms. A subscription broke ties by all columns, and a window passes its columns in one record. Ignoring that difference would have been wrong: without a key,
the new column can decide a tie, so a resumption would keep other rows than the running plan. With `*` only in the result, which is not compared, that could already happen.

**Fix.** A subscription breaks ties by the keys of its inputs (`RowOrders.deriveKeyOrder`), which ADD COLUMN does not change. `PlanTerms.haveSameTerms` ignores a column that projections, unions and
windows only pass on. A first fix had compared the terms only if the text names other columns than before, which covered queries without `*`.

Random nested queries with `*` over tied rows ran across ADD COLUMN and further writes. Before, 35 of 60 ended. Now none of 700 did, and each had the rows of a new subscription.

**Cost.** Among tied rows, a subscription may keep others than the same query does.

**Tests.** `subscriptionEndsOnlyIfItsTextGetsAnotherMeaning` and `addedColumnBreaksNoTieOfASubscription` in `CatalogChangeTest`.
