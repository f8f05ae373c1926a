# K302: an asyncpg cursor returned the state at its first fetch

**Found by** the independent tester of clients, a model. 0.3.0 has it too.

**Symptom.** A transaction opened a cursor, deleted the rows and then fetched none, so a job that archives what it deletes archived nothing. An error in a later savepoint closed such a cursor (34000).

**Cause.** asyncpg opens a cursor with Bind alone. PostgreSQL fixes a query's view of the data there, and the gateway did so at the first Execute.

**Fix.** `StatementExecutor.startBoundQueries` starts and suspends the bound queries before a write, DDL or SAVEPOINT runs. Nothing else changes what they read, because a transaction has one snapshot. A query with side effects still waits for its Execute.

The first fix threw the query's error at once. Its tester, a model, showed that this failed SAVEPOINT itself, so an application that expected the error inside the savepoint lost its transaction. The portal now keeps the error for its Execute.
That tester also found that pipelines without BEGIN were left out, and that other portals did not belong to the savepoint of their Bind. Both are fixed.

**Open.** A query that calls `set_config` or a system function sees later writes: starting it early would move its side effect. A query that has started keeps its time zone after a later SET, where PostgreSQL uses the new one.

**Cost.** Like DECLARE, the start reads the first rows. That counts toward the timeout of the statement that caused it, and COMMIT validates them even if the client never fetches.

**Test.** `test_cursor_reads_the_state_at_its_opening`, `test_cursor_outlasts_an_error_in_a_later_savepoint` and `test_error_of_a_cursor_fails_only_its_fetch` in `check_asyncpg.py`; `BoundPortalTest`, whose `queryWithASideEffectDoesNotSeeLaterWrites` is expected to fail.
