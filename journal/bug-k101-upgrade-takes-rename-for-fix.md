# K101: the upgrade took the effect of a rename for that of a fix

**Found by** the independent tester of faults, a model. No release had this: it came with the fix of K55, and that of K99 missed it.

**Symptom.** After RENAME COLUMN, a name in an upgraded view meant an outer column or a whole row, or three rotated names meant each other's columns. No error showed it.

**Cause.** The replanner accepted any difference from the stored plan that none of its renames reduced. It tried no former name for a column that the wrong reading still read, and no rotation.

**Fix.** A view that no known fix affects [keeps its stored plan](bug-k96-upgrade-refuses-valid-view.md), so its names do not matter. For the others:

- The search also tries those former names, the permutations that an operation's operands suggest, and further exchanges. Among equal terms it compares subplans.
- A rename that the text does not require counts only if it yields the stored plan exactly. Equal terms were not enough: they confused a semi join with an anti join.
- A reading of a view of 0.3.0 must name the columns and the whole rows that this release recorded.

**Cost.** A few more views that a fix affects are refused after an exchange of names. For such views the search remains inference, not proof.

**Test.** `ViewUpgradeTest.keepsTheMeaningOfATextThatStillBinds`, on both paths.
