# K515: the feed used the catalog of the commit

Found by the independent tester of the change feed, a model.

- **Symptom.** A purge between two `ALTER PUBLICATION`s was sent, and an event after `ADD TABLE` was not. Writes arrived under a later name. A rewrite of a newly added table sent all its rows.
- **Cause.** `FeedState` derived one version of each table from the catalogs before and after the transaction.
- **Fix.** The gateway describes each write under the catalog that planned it, and commits those versions with the catalog. The copy of a rewrite is simply a write that is not published.
  A retained plan can predate another session's change of a publication, so the statement is planned again first. The first publication now adds `$statement_changes` when it reserves its id.
- **Rejected.** Refusing these transactions with 0A000. Two that were refused before are now accepted.
- **Cost.** See [the design](statement-changes-in-the-feed.md). Below cluster version 6, `RewriteChanges` keeps the earlier behavior.
- **Test.** `StatementChangesTest.sendsEachWriteUnderTheDefinitionsOfItsStatementLikePostgres` and `StrictConsumerTest`; planted bug `feed-definitions-of-commit`.
