# K721: a stream of wide rows stopped its node

Found by the independent tester of the clients, a model.

- **Symptom.** With 64 partitions and a backlog of updates of 4 MB rows, every stream ended in `OutOfMemoryError` or 53200 before its first transaction.
- **Cause.** The merge needs the next change of every partition, and a page had at least one change, however large.
- **Fix.** A worker ends its read before a change that exceeds the page, and returns only its timestamp and position. The gateway fetches it when the merge reaches it. This needs cluster version 6.
- **Cost.** One more round trip for each such change, which is not prefetched.
- **Test.** `ChangeFeedModelTest` checks the size of each change in a page, and `StrictConsumerTest.changesThatExceedAPageKeepTheirOrder` the merge.
