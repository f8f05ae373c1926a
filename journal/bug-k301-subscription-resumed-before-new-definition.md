# K301: a subscription resumed from before one of its names got a new definition

**Found by** the independent tester of views and subscriptions, a model. It is a sibling of [K251](bug-k251-subscription-resumed-after-rename.md).

**Symptom.** A subscription to column `a` ran on after `RENAME a TO a_old`, and ended with 40001 at `ADD a int`. Resumed from a progress row between the two, it retracted rows that it had never sent. A new view under the name of a renamed table did the same, and so did `ALTER b TYPE bigint` under `to_hex(-b)`.

**Cause.** `RetiredNames` records nothing for an added column, a new view or a wider type, because a query may read them at any timestamp. A resumption needs more: the rows that its text gave at that timestamp.

**Fix.** The catalog records these three changes for the history retention, and `checkDefinedAt` refuses a subscription without a snapshot from before them. The entries have negative ids in the existing map, so the stored format stays.
A column that only a `*` of the result stands for is exempt: it changes no other value, and the client gets the new list of columns.
The tester of this fix, a model, showed that a dropped column does change other values, through DISTINCT or `ORDER BY 2 LIMIT`. A text with a `*` now cannot resume across DROP COLUMN, and `DISTINCT *` depends on the list of columns.
The control in `subscriptionDoesNotResumeWithOtherImplicitColumns`, which resumed a whole table across such a change, now names its columns.

**Rejected.** Retiring the name again only if it is already retired fails once the rename's entry has expired. Ending a subscription at every rename breaks programs of 0.3.0.

**Cost.** Such a resumption gets 72000 even where the rows would have matched, as for `SELECT b` after `b` is widened.

**Test.** `CatalogChangeTest.subscriptionResumesOnlyIfItsNamesHadTheirDefinitions`.
