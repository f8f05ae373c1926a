# INSERT ... AS OF read its own transaction's new table

**Found by** the independent tester of backups, a model. `BEGIN; ALTER TABLE ... TYPE; DELETE; INSERT ... AS OF; COMMIT` answered `INSERT 0 0` and left none of 100 rows.

**Cause.** The INSERT is bound in the transaction's private catalog, because its target may be new. Its query is bound with it, and so scanned the id of the rewritten table, which is empty at
every past timestamp. The check of retired names looks only at the shared catalog, which does not have that id.

**Fix.** `PastRows` applies the same rule to the transaction's own DDL: it computes the names that a commit of the private catalog would retire, and throws 72000 if the query uses one.
A new target, an added column and a new index still pass.

**Not chosen.** Binding the query in the shared catalog would return the rows instead. It needs two catalogs in one binder and in the key of the plan cache, and the same statement gets 72000 a moment
later anyway, once the rewrite has committed.

**Cost.** One comparison of two catalogs for each evaluation, only in a transaction with DDL.

**Test.** `InsertAsOfTest.readsCommittedRowsOrFailsAfterDdlOfItsOwnTransaction`. Its four refusals fail without the fix.
