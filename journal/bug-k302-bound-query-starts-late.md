# K302: an asyncpg cursor returned the state at its first fetch

**Found by** the independent tester of clients, a model. 0.3.0 has it too.

**Symptom.** A transaction opened a cursor, deleted the rows and then fetched none, so a job that archives what it deletes archived nothing. An error in a later savepoint closed such a cursor (34000).

**Cause.** asyncpg opens a cursor with Bind alone. PostgreSQL fixes a query's view of the data there, and the gateway did so at the first Execute.

**Fix.** Before a write, DDL or SAVEPOINT runs, each bound query gets a `BoundSnapshot`: its transaction and the number of writes so far. Nothing else changes what it reads, because a transaction has one snapshot.
The query runs at its Execute, on an overlay of only those writes, and COMMIT validates it at that position. A split pipeline can commit before the Execute, so there the snapshot also keeps the overlay.
No commit has validated such a query, so it applies the overlay to the state just before the commit, which is then its `tidemark.read_timestamp`. The tester of this fix, a model, showed that the snapshot gave a state that never existed.

**Failed attempt.** The first fix started and suspended the query before the write. It had to leave out queries with side effects, used the time zone of that moment, and made COMMIT validate rows that the client never fetched, so an unused cursor could cause 40001 or a timeout.
Its tester, a model, found that pipelines without BEGIN were left out, and that other portals did not belong to the savepoint of their Bind. Both are fixed.

**Difference from PostgreSQL.** A query that has started, or was opened with DECLARE, evaluates its expressions with the settings of that moment. After a SET between two fetches, PostgreSQL uses the old time zone for the rows that its plan has computed already, as below a sort, and the new one for the others.

**Cost.** The Execute of a query that follows later writes takes time in proportion to the earlier writes. The gateway validates such a query, not the sequencer, which costs a round trip if its rows have changed.

**Test.** `BoundPortalTest`; `test_cursor_reads_the_state_at_its_opening`, `test_cursor_outlasts_an_error_in_a_later_savepoint` and `test_error_of_a_cursor_fails_only_its_fetch` in `check_asyncpg.py`.
