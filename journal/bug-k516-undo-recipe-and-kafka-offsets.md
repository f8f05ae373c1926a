# K516, K722, K723: a recipe and an example that damaged data

Found by the independent testers of the application, of the manual and of the clients, all models.

| Symptom | Cause | Fix |
|---|---|---|
| Undoing a DELETE doubled a table without a key, and revived other rows | The recipe inserted the whole past table | It repeats the mistake's `WHERE`. The advice for an UPDATE revived rows too, and now goes through a new table |
| The Kafka example skipped deleted records, and stored a truncated partition twice (K723) | `auto.offset.reset=earliest` | `none`. Only a partition without a stored offset starts at the oldest record |
| It replaced some characters above U+FFFF by `??` (K722) | pgJDBC encodes a `Reader` in pieces of 65,536 chars | It passes bytes |

With `none`, a newly assigned partition needs a position before the poll returns. And the stored offset must pass transaction markers, or their deletion on an idle topic would look like a loss.

- **Cost.** One more request to the broker whenever an offset is read.
- **Test.** `KafkaExampleTest.stopsInsteadOfSkippingRecordsThatKafkaHasDeleted` and `ManualExamplesTest.undoRecipeRestoresOnlyTheDeletedRows`.
