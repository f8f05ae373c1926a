# K241: a write got 42703 for a column that existed

Found by the history checker before release 0.3.0, and taken for a false alarm. Traced by the reviewer of the checks, a model.

- **Symptom.** Just after ADD COLUMN or RENAME COLUMN on another gateway, a prepared write failed with 42703 at a timestamp at which the column existed.
  With DDL in a loop, that was so for 2 of 684 errors with a timestamp on 0.2.0, 31 of 1,184 on 0.3.0, and none of 2,127 on 0.4.0.
- **Cause.** After a catalog mismatch, `Workspace.adoptCatalog` compared only the statements that had a plan. A planning error of the old catalog was then ordered under the new one.
- **Fix.** It was already in 0.4.0: `Workspace.isStillValid` also plans failed statements again.
- **Test.** `CommitScenarioTest.planningErrorOfAnOldCatalogIsNotReported`, with the planted bug `rule-2-planning-error`.
