# `current_user` of 0.4.0 ignored SET ROLE

**Found by** the independent tester of backups and upgrades, a model. After `SET ROLE`, a view that filters by `current_user` showed the session user's rows, and a default stored that user.

**Cause.** Release 0.4.0 had no SET ROLE, and compiled both names to one setting. The upgrade to 0.5.0 converted nothing.

**Fix.** A view has its text, so it is planned again. A default or CHECK constraint has none, and either reading would be silently wrong for some. `AmbiguousUsers` replaces the call by one that fails with 0A000
where the two names differ, so programs of 0.4.0 keep working, and the log names the tables.

**What remains.** A catalog of 0.5.0 does not record which release stored a default. The upgrade takes a view without a recorded creation, or a definition of 0.2.0, as evidence of an earlier release. Without one it changes nothing,
because that would break the correct `DEFAULT session_user` of a cluster that began with 0.5.0. The changelog has the step for that case.

**No fix is possible for that case.** Release 0.4.0 created a table with `current_user` in a default and a CHECK constraint, and 0.5.0 upgraded it. A new cluster of 0.5.0 created the same table with `session_user`.
The decoded catalogs of their backups were equal in every field, the version included. After SET ROLE they need different values, and refusing both would stop the audit columns that `session_user` is for.

**Sibling.** Both names were printed as an internal function, so a dump of such a default did not load. They are now printed as keywords.

**Test.** `Release6UpgradeTest`, and the last statement of `repeated-keys.sql`. `KnownCatalogUpgradeIssuesTest` is expected to fail.
