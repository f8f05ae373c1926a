# K1120: a key that one statement deleted and inserted was published as an update

**Found by** the independent tester of clients and connectors, a model, with a random comparison of the feed against PostgreSQL's. It was a remainder of K514, and 0.5.0 has it too.

**Symptom.** After `WITH d AS (DELETE ... RETURNING id) INSERT ... SELECT id FROM d` on one table, publications of `insert` or `delete` sent nothing, and one of `update` sent an update.

**Cause.** The operations of a statement were derived by pairing its updates by key.

**Fix.** If a statement writes a table twice that has a publication of only some operations, `StatementOperations` keeps its deletions, as it keeps changed keys. It sends them first, and takes them out of the pairing.
Deletions of a cascade are excluded, because they follow the statement's own changes. Such a statement is always staged, since a fold could give it a deletion that its gateway has not seen. This needs cluster version 0.6.

**Rejected unbuilt.** Staging each deletion at once as a half would bound the memory, but a rollback to a savepoint would have to retract those halves.

**Cost.** The deleted rows of such a statement stay in memory, so a very large one gets 53200, as in [K934](bug-k934-large-key-change-exceeds-memory.md). Other statements pay a comparison of table ids for each row.

**Test.** `PartialPublicationTest.keyThatOneStatementDeletesAndInsertsIsNoUpdate`, in memory and beyond it, with and without a catch-up.
