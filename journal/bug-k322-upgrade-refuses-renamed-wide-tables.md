# K322: the upgrade refused a view over two renamed tables with many columns

**Found by** the independent tester of the operator's tools, a model. No release had this: it came with the fix of K55.

**Symptom.** A view of 0.3.0 over two renamed tables of 28 columns failed with 0A000.

**Cause.** The search first gave the tables each other's names, and used up its 2,000 proposals on renames of their columns.

**Fix.** It tries the names of tables first, then those of the columns that the stored plan reads, and then the others.

**Test.** `ViewUpgradeTest.tellsTwoRenamedTablesWithManyColumnsApart`.
