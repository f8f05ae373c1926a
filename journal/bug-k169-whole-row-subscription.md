# K169: a subscription to whole rows was wrong after ADD COLUMN or RENAME COLUMN

**Found by** the independent tester of views, a model.

**Symptom.** `SUBSCRIBE (SELECT to_jsonb(t) FROM t)` kept sending the old fields. Resumed from before the DDL, it retracted rows that it had never sent.

**Cause.** A subscription depended on the columns that it named, but not on the table's list of columns.

**Fix.** That list has a position of its own among the named columns. `PlanDependencies` ends the subscription with 40001, and `RetiredNames` refuses a start before the change with 72000.

The first fix missed a `*` in a subquery, natural joins and column aliases; its tester, a model, found the first two. Their running plans stay valid, but the text means something else when it is planned
again, so only a resumption is refused.

**Cost.** That refusal covers every table of the query, and a harmless `EXISTS (SELECT * ...)`.

**Tests.** `subscriptionToWholeRowsDoesNotCrossAChangeOfColumns` and `subscriptionDoesNotResumeWithOtherImplicitColumns` in `CatalogChangeTest`.
