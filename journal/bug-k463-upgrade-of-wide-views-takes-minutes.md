# K463: the upgrade of wide views kept logins out for minutes

**Found by** the independent tester of the fix of [K460](bug-k460-upgrade-exchanges-columns-below-a-fix.md), a model. No release had this: it came with the fix of K55.

**Symptom.** Twenty views of 0.2.0 over four tables of 40 columns, without any rename, were still being planned after 300 seconds of CPU time.

**Cause.** No reading was exact, so the search tried to exchange the names of the tables, and then up to 2,000 renames of their columns. Each new proposal also scanned the list of all earlier ones.

**Fix.** If the current names put every stored column where the stored plan has it, proposals that do not bind are not extended, and no name moves to an unread column. Proposals are inserted
by rank, and the list is bounded.

**Test.** None is timed. The tester's script shows it; one thread now plans its 20 views in 8 seconds of CPU time.

**After a rename.** The independent tester of this fix, a model, measured 4 to 5 s of CPU time for each such view after one plain rename. One rename multiplied the bytes that the upgrade allocates by 8, for tables of 12 columns.
The shortcut in `maximizeUses` was suspected, but most of the work was the extension of proposals that do not bind.

| Change | Factor |
|---|---|
| Skipping the exchanges with a column that neither plan has | 7.3 |
| Not extending proposals once a reading with only required renames uses all stored columns | 2.7 |
| Both | 2.0 |

Neither applies to a view of 0.2.0 with ORDER BY, whose stored plan may lack the sort columns. `ViewUpgradeCostTest` asserts a factor below 3. The tester's other trigger, 15 comparisons and a changed function, was not measured again.
