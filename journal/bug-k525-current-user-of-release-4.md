# `current_user` of 0.4.0 ignored SET ROLE

**Found by** the independent tester of backups and upgrades, a model. After `SET ROLE`, a view that filters by `current_user` showed the session user's rows, and a default stored that user.

**Cause.** Release 0.4.0 had no SET ROLE, and compiled both names to one setting. The upgrade to 0.5.0 converted nothing.

**Fix.** A view has its text, so it is planned again. A default or CHECK constraint has none, and either reading would be silently wrong for some. `AmbiguousUsers` replaces the call by one that fails with 0A000
where the two names differ, so programs of 0.4.0 keep working, and the log names the tables.

**What remains.** A catalog of 0.5.0 does not record which release stored a default. The upgrade takes a view without a recorded creation as evidence of an earlier release. Without one it changes nothing,
because that would break the correct `DEFAULT session_user` of a cluster that began with 0.5.0. The changelog has the step for that case.

**Sibling.** Both names were printed as an internal function, so a dump of such a default did not load. They are now printed as keywords.

**Test.** `Release6UpgradeTest`, and the last statement of `repeated-keys.sql`.
