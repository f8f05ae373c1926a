# K1030: a resubmitted block got TM001 during a rolling upgrade

**Found by** the history checker, in a rolling upgrade from the real release 0.5.0. No release had it.

**Symptom.** A session set its id, and then committed a block with a query and an INSERT. Before `raise-version`, the resubmission got TM001 for the query, which 0.5.0 answers.

**Cause.** The first fix of [K843](bug-k843-query-in-its-own-transaction.md) refused every query whose block might end without a write, if the outcome listed no queries.

**Fix.** The query reads the state before the commit, and the error comes only if its transaction does end without repeating the writes. K843 has the details.

**Cost.** None for outcomes of cluster version 0.6.

**Test.** `UnlistedQueryTest.queryThatTheCommitHasValidatedReturnsItsFirstResult`.
