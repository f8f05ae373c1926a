# K251: a resumed subscription sent the changes of another table

**Found by** the independent tester of transactions under faults, a model.

**Symptom.** A subscription ran on while another table or column took over one of its names. Resumed from a later progress row, it retracted rows that it had never sent. An added column did the same in a natural join, or by capturing an outer reference.

**Cause.** A running plan holds ids, and a resumption plans the text. Only a resumption from before the DDL was refused.

**Fix.** `SubscriptionText` plans the text under each new catalog, and ends the subscription with 40001 if it has other relations or other `PlanTerms`. No progress row passes DDL that has not been checked.
A name that an added column could have captured counts as a dependency on the list of columns, as in [K169](bug-k169-whole-row-subscription.md).
The first fix relied on the terms alone, which do not tell the sides of a join or two FILTER clauses apart; its tester, a model, found that. Any name that passes to another relation or column now counts.

**Cost.** DDL plans the text of every running subscription once. An idle subscription with progress rows asks the leader twice per poll instead of once. See also [K255](bug-k255-added-column-ends-subscription.md).

**Test.** `subscriptionEndsOnlyIfItsTextGetsAnotherMeaning` and `subscriptionDoesNotResumeWithOtherImplicitColumns` in `CatalogChangeTest`.
