# K212: two false errors inside BEGIN

Found by the independent tester of recorded histories, a model.

## 23505 for a key that the table never had under its name

- **Cause.** After a rename, a blind INSERT of an older transaction probed the other table at the old snapshot. Only writes that read tables checked their names.
- **Fix.** A blind write that collides checks them too, and gets 40001. One that does not collide still succeeds, also in a table that is newer than the snapshot.
- **Test.** `TransactionScenarioTest.keyOfSwappedTableIsNoDuplicate`.

## 40001 although the error of a query still held

- **Cause.** `StreamedQuery` required a failed stateless query to have no changed row, although its client had received none.
- **Fix.** It validates only the error unless rows were returned before it. If a failing row is gone, the query is evaluated again.
- **Test.** `TransactionScenarioTest.commitValidatesOnlyWhatAFailedQueryReturned`.
