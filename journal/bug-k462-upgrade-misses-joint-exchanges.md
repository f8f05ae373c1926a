# K462: the upgrade missed exchanges of names in two tables, and below an OR

**Found by** the independent tester of the fix of [K460](bug-k460-upgrade-exchanges-columns-below-a-fix.md), a model. No release had this.

**Symptoms.** A view that a fix changes read `a` and `b` in place of each other if both sides of a join had exchanged those names. So did `(a = 3 AND b > 4) OR (b = 3 AND c > 4)` after an
exchange and a replaced index; without the exchange, that view was refused. The second came with the fix of K460.

**Causes.** The search moved one name at a time, and reverting one table's exchange loses the uses of the join. And the indexes decide whether an OR is one scan or a union of several, so a
wrong reading with the stored shape had more uses than the right one.

**Fix.** While a condition differs or a use is in another scan, the search also tries one exchange in each of two or three tables at once. `SplitScans` merges a split OR before uses are compared.

**Limit.** The search is bounded. If it finds no better reading, the current names are accepted even though they lack a stored use, because a fix can move a column of a view that was never renamed.

**Test.** `ViewUpgradeTest.keepsConditionsAfterExchangesInTwoTablesAndAReplacedIndex`.
