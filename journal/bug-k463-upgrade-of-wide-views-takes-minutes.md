# K463: the upgrade of wide views kept logins out for minutes

**Found by** the independent tester of the fix of [K460](bug-k460-upgrade-exchanges-columns-below-a-fix.md), a model. No release had this: it came with the fix of K55.

**Symptom.** Twenty views of 0.2.0 over four tables of 40 columns, without any rename, were still being planned after 300 seconds of CPU time.

**Cause.** No reading was exact, so the search tried to exchange the names of the tables, and then up to 2,000 renames of their columns. Each new proposal also scanned the list of all earlier ones.

**Fix.** If the current names put every stored column where the stored plan has it, proposals that do not bind are not extended, and no name moves to an unread column. Proposals are inserted
by rank, and the list is bounded.

**Test.** None is timed. The tester's script shows it; one thread now plans its 20 views in 8 seconds of CPU time.

**Open.** The independent tester of this fix, a model, measured 4 to 5 s of CPU time for each such view after one plain rename, or with 15 comparisons and a changed function in its condition.
Ten views delayed the first login by 59 and 83 s on busy cores, and their rows were right. By the code, the shortcut in `ViewReplanner.maximizeUses` applies only to the current names.
Since 0.5.0, gateways report `starting` meanwhile, so `cluster start` no longer returns before they admit clients. `KnownViewUpgradeIssuesTest` is expected to fail: one rename multiplies the bytes that the upgrade allocates by 8 for tables of 12 columns, and by 12 for 40.
