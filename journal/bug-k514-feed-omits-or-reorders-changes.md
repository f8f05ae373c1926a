# K514: the feed omitted or reordered changes

Found by the independent testers of the change feed, of the application and of suspected losses, all models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Debezium kept 9 of 20 rows of a table with a unique key | Updates were ordered by partition | `UpdateOrder` and `LargeTransaction` | `StrictConsumerTest`, `UpdateOrderTest`; planted bug `feed-unordered-updates` |
| A publication without `update` lost a reload | It selected by the net operation | The changes of each statement | `StatementChangesTest.publicationOfSomeOperations...`, `StrictConsumerTest.reloadOfAnySize...` |
| A shift of an added key after a rewrite lost rows | Its deletions and insertions stayed adjacent | `StatementChanges.orderChanges` splits before it orders | `TransientRowsTest.shiftOfAnAddedKey...` |
| A row that its own statement's cascade deleted was not sent | It cancelled within the change set | `CascadedInsertions`; such a statement is staged | `StatementChangesTest.sendsRowsThat...` |
| SUBSCRIBE through a slot lost outbox events | It read only net changes | `TransientSource` adds and removes them in two further steps of the dataflow | `SlotSubscriptionTest.sendsTheRows...` |

A transient row could also take a unique value that another row had before or after it. Nobody had reported that; the same rule covers it.

**Wrong guess.** The proposed fix for the reload would have published real updates as insertions.

**Cost.** See [the design](statement-changes-in-the-feed.md). A subscription through a slot makes one more request for each partition and window.
