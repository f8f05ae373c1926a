# K167: the upgrade shifted column aliases

**Found by** the independent tester of the operator's tools, a model. No release had this: it came with the fix of K55.

**Symptom.** After DROP COLUMN on 0.2.0, an upgraded view with `(SELECT * FROM t) AS z (a, b, c)`, or with `ORDER BY 4` over a `*`, read the next column. Aliases on the table itself were refused, also from 0.3.0.

**Cause.** `FormerNames` proposed no reading in which a dropped column is visible.

**Fix.** Most such views [keep their stored plan](bug-k96-upgrade-refuses-valid-view.md). For the others, the replanner also tries the subsets of the dropped columns as visible; above 8 columns, only the prefixes of their list.

**Test.** `ViewUpgradeTest.keepsPositionsAfterADroppedColumn` and `UpgradedDefinitionsTest.viewsKeepTheirColumnsAfterDropsAndRenames`.
