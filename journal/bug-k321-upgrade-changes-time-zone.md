# K321: the upgrade changed a view's time zone after a rename

**Found by** the independent tester of the operator's tools, a model. No release had this: it came with the fix of K55.

**Symptom.** After RENAME COLUMN on 0.3.0, an upgraded materialized view with `scanned::date` grouped by UTC days, or read a `date` column in place of the `timestamptz`. No error showed it.

**Cause.** `ViewReplanner` inferred the time zones once, from the first reading that bound. If that wrong reading needed no zone, the right one was planned only in UTC.

**Fix.** Each reading gets the contexts of its own expressions. A renamed reading that changes the view's column types is also refused if another one keeps them.

**Test.** `ViewUpgradeTest.keepsTheTimeZoneWhateverNamesAreTriedFirst`.
