# A gateway used old column types and roles after DDL

Found by the independent testers of clients and leads, which are models.

- **Symptom.** For up to 50 ms after DDL on another gateway, or after a pause, '00123' passed through `integer` into a `text` column, and a demoted or dropped administrator purged outcomes and terminated sessions.
- **Cause.** Parameter types and the role for system functions came from the gateway's cached catalog. A commit plans again, but Bind has converted the value by then, and system functions have no commit.
- **Fix.** The gateway reads the latest catalog when it infers a parameter's type, prepares COPY FROM, first describes a statement's columns, or needs the role for a system function or a list of sessions.
- **Cost.** One round trip to the log leader for each of those, not measured. A pipeline pays it for each Parse with an untyped parameter. Listing and interrupting sessions now wait for a leader.
- **Test.** `StaleCatalogTest`, `RevokedAccessTest.refusesAPurgeDirectlyAfterTheDemotion`.
