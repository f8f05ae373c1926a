# K843: a query in its own transaction read the wrong state under a committed id

**Found by** the independent tester of the fixes of request ids, a model. It was a remainder of K531 and K841.

**Symptom.** A split request read a price of 20, another session changed it to 99, and the request's UPDATE committed. The resubmission returned 99 and the UPDATE's first count, without an error.
A session that set a committed id and only sent queries kept reading the state before that commit, where release 0.5.0 returned current rows.

**Cause.** Every query under a committed id read at the commit's timestamp minus 1. That is right only for a query that the commit has validated, and the outcome did not say which those were.

| Option | Verdict |
|---|---|
| TM001 for every query outside a block | Rejected unbuilt. A read-only block before COMMIT AND CHAIN would stay wrong, and a request that checks and then writes would never get its results |
| Current rows for a query that the first submission lacked | Rejected unbuilt. A query with a recomputed parameter would see the request's own write |
| Store the rows | Rejected in K531 for its cost |
| List each answered query in the outcome (chosen) | The list tells what to repeat, at which timestamp, and whether the repetition is right |

**Fix.** `RequestQueries` collects a key, a snapshot and a hash of the result for each query that is answered under an id. The key is the digest of user, text and parameters, with the number of earlier equal queries, so that a driver's own catalog queries shift nothing.
A resubmitted query reads at its recorded snapshot, or as before if the commit has validated it, and returns its rows only if their hash is the recorded one. A query of tables that is not listed gets TM001 before the first write. After the last one it still reads the committed state, which an existing test relies on and which contradicts nothing.

- After ROLLBACK AND CHAIN, a resubmission that omits the first block would receive that block's result. The writes of its block then get TM001.
- A READ ONLY transaction is repeated only if the outcome lists a query of a separate transaction. Otherwise it reads the present, as K841 requires.

**Outcomes from below cluster version 0.6** have no list. A query under such an id reads the state before the commit, which is right exactly if its own transaction then repeats the writes.
If that transaction ends otherwise, the request's next write or commit gets TM001 or TM004. So does the end of that transaction if no chain follows it, so that no session keeps reading the past.
A READ ONLY transaction reads the present, and the next write gets the error. A query that ends its pipeline outside a block gets it at once.

- The first version refused every query that ended its pipeline, unless its id ended with its block. The history checker failed on that in a rolling upgrade from 0.5.0: `SET` of the id, then a block with a query and an INSERT, got TM001 where 0.5.0 answers (K1030).
  It also left a separate query inside a chain or a pipeline wrong.
- Making each such block repeat the writes failed: the simulation showed valid resubmissions getting TM002.
- Reporting the error at COMMIT AND CHAIN failed in the simulation too, because a failed COMMIT must end its block.
- Such an outcome lists no users, so a user who could no longer write any table got 42501. The digest of a write includes its login, so a denied statement that matches one now proves whose outcome it is.
  **What remains:** if that user is also denied the request's first statement, and that is a query or a COPY, it gets 42501. Nothing in the outcome tells it from a stranger, who must not learn of the commit.

**Cost for requests that are not resubmitted.** None without a query. Each answered query under an id takes one SHA-256 of its digest, one hash for each row, and at most 31 bytes in the outcome, which a permanent id sheds with its result rows.
A READ ONLY transaction under an id does one more read by key. After 1,000 queries in a transaction, the further ones get TM001 in a resubmission.

**Tests.** `PipelineSimulationTest` ran only below cluster version 0.6, and now also runs at it. In `ResubmittedQueryTest`: `queryInItsOwnTransactionReturnsItsFirstResult`, `sessionWithACommittedIdNeverKeepsReadingThePast` and `noWriteConfirmsTheResultOfABlockThatWasRolledBack`.
`blockThatOnlyReadsNeverCommitsWithThePast` expected TM002 at COMMIT after a stale result. It now expects TM001 instead of that result, and the TM002 if the query is the request's own.
`UnlistedQueryTest` covers the outcomes without a list.
