# K83: after an upgrade, views of system catalogs failed and a CHECK refused valid rows

**Found by** the independent testers of operations and recovery, both models.

**Symptom.** A view of `information_schema.columns` from 0.2.0 gave XX000. `CHECK (regexp_match(code, '^(?:(a)|b)+$') IS NOT NULL)` gave 0A000 for every write.

**Cause.** The view's plan had the old width of `pg_type`. Release 0.3.0 refuses to capture a group that a repetition can skip, also in stored expressions.

**Fix.** The upgrade [plans views again](bug-k55-upgrade-keeps-old-plans.md). Groups are [captured by PostgreSQL's rules](bug-k140-regular-expression-groups.md), so none is refused. A stored
expression gets PostgreSQL's result where that of 0.2.0 differed from it.

**Tests.** `UpgradedDefinitionsTest`, `FailingRowTest.constraintThatOnlyTestsForAMatchAcceptsAnyGroups`, and the table `labels` in `expressions.sql`.
