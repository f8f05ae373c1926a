# K83: after an upgrade, views of system catalogs failed and a CHECK refused valid rows

**Found by** the independent testers of operations and recovery, both models.

**Symptom.** A view of `information_schema.columns` from 0.2.0 gave XX000. `CHECK (regexp_match(code, '^(?:(a)|b)+$') IS NOT NULL)` gave 0A000 for every write.

**Cause.** The view's plan had the old width of `pg_type`. Release 0.3.0 refuses to capture a group that a repetition can skip, also in stored expressions.

**Fix.** The upgrade [plans views again](bug-k55-upgrade-keeps-old-plans.md). A NULL test of `regexp_match` captures no groups, at no cost. A stored
expression that uses the text of such a group is still refused, because the old result could differ from PostgreSQL's.

**Tests.** `UpgradedDefinitionsTest`; `FailingRowTest.constraintThatOnlyTestsForAMatchAcceptsAnyGroups`.
`KnownUpgradeIssuesTest.constraintThatUsesASkippableGroupAcceptsValidRows` is expected to fail.
