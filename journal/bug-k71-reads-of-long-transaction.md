# The reads of a long transaction exhausted the heap

Found by the independent tester of leads, a model.

- **Symptom.** A few thousand range queries with large array parameters in one transaction stopped the gateway.
- **Cause.** Each read was retained with its filter, without a bound and outside the memory pool.
- **Fix.** `StreamedQueries` counts reads and plans in the pool. Past 32 MiB, or without room, a query counts as a read of its whole tables.
- **Cost.** Each distinct read is encoded once more. Past the limit, any change of such a table can fail a writing transaction with 40001.
- **Test.** `StreamedQueriesTest`.
