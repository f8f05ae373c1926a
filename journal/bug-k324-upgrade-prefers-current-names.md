# K324: the upgrade missed an exchange of names in a view that gained a sort

**Found by** the independent tester of the fixes to recovery, a model. No release had this: it came with the fix of K55.

**Symptom.** After `a` and `b` had exchanged names on 0.2.0, `array_agg(a ORDER BY b)` and a sorted self join on `x.a = y.b` read each column in place of the other. No error showed it.

**Cause.** The new sort kept any reading from being exact. Both readings had equally close terms, so the current names won.

**Fix.** A reading that computes the stored rows apart from their order ([K96](bug-k96-upgrade-refuses-valid-view.md)) wins over one that does not.

**Sibling.** The fix of K96 ignored a reading whose sort key needs an unknown time zone, so it could sort by a `date` column instead. Such a view is refused.

**Tests.** `addsASortAfterNamesWereExchanged` and `sortsByNoOtherColumnIfTheTimeZoneOfASortKeyIsUnknown` in `ViewUpgradeTest`.

Both failed with the fix reverted. So did `EarlierBackupTest.viewsThatGainASortKeepTheirColumnsAfterAnExchangeOfNames`, which restores a backup of release 0.2.0.
