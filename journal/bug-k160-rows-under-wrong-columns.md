# K160: rows under wrong columns (open)

**Found by** the independent tester of clients, a model.

**Symptom.** If DDL commits during a `SELECT *` that follows a write in its transaction, values can arrive under other columns' names, or the query gets XX000.

**Cause.** Seen in one run of 25 s: 4 wrong rows and 4 errors in 1,416 transactions. From the code: `ResubmittableTransaction.executeQuery` plans the statement with the latest catalog after it has started, which replaces the portal's columns.

**Open.** No fix was attempted, and there is no test yet.
