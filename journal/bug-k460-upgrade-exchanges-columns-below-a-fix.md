# K460: the upgrade exchanged two columns of a view that a fix had changed

**Found by** the independent tester of the operator's tools, a model. No release had this: it came with the fix of K55, and that of K324 missed it.

**Symptom.** After `a` and `b` had exchanged names, `json_build_array(a, b)` of 0.2.0 read each in place of the other. So did a self join on `x.a = y.b` after ordinary renames and a
change of indexes, also from 0.3.0. No error showed it. Without any rename, a dropped index could make the upgrade refuse such a view.

**Cause.** A term is a hash of everything below it, so one changed function or constant made all readings equally distant, and the current names won the tie. Terms also do not tell the
sides of a self join apart. That tie went to the closer subplans, which depend on the order of joins and so on the indexes.

**Fix.** `ColumnUses` lists, for each scan, which output, condition or key each column reaches, after which other column, and through which operations. These facts are independent of
each other and of the order of joins. The replanner moves one name at a time while that yields more of the stored plan's uses, and then applies these rules:

- A reading is rejected if another has more of the stored uses.
- A rename that the text does not require is accepted if every stored column keeps its destinations and its order, no other reading has a stored use that this one lacks, and no reading with another plan is as good.
- Closer subplans can refute a reading, but no longer confirm one.

**Siblings.** Random permutations of names showed that the search ignored the names that a natural join shares. And `name AS label ... ORDER BY label COLLATE "C"`, which is no longer valid,
was sorted by the table's only other text column; it is refused now.

**Failed attempt.** Counting every group key as a use made an unrenamed view exchange its tables, because releases group a correlated subquery by different sides of its join key.

**Measured.** On catalogs of 0.2.0 and 0.3.0 with about 4,660 views under renames and changes of indexes, 226 views were wrong and 1,431 refused. Now none is wrong and 109 are refused.

**Cost.** The upgrade binds the text of a changed view once more for each pair of a name and a column of its table, at most 2,000 times for each step. The result is still an inference: a column that the
stored plan lacks cannot be checked ([K420](bug-k420-upgrade-sorts-by-other-column.md)), and a view is refused if a fix moves one of its columns and its names were exchanged ([K96](bug-k96-upgrade-refuses-valid-view.md)).

**Tests.** `EarlierBackupTest.viewsThatAFixChangesKeepTheirColumnsAfterRenamesAndDroppedIndexes`. In `ViewUpgradeTest`: `keepsTheColumnsOfAChangedFunctionAfterRandomRenames`,
`keepsTheKeysOfANaturalJoinThatAFixChanges`, `sortsByNoUnreadColumnInPlaceOfTheStoredOne` and `takesNoChangedGroupKeyOfASubqueryForARename`.
