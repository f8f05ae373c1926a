# K461: the upgrade refused a materialized view of 0.2.0 with AT TIME ZONE

**Found by** the fixer of [K460](bug-k460-upgrade-exchanges-columns-below-a-fix.md), a model, among the refusals that a tester's script listed. No release had this: it came with the fix of K55.

**Symptom.** Reads of a materialized view with `departure AT TIME ZONE zone_name`, or with two different constant zones, failed with 0A000, although nothing had been renamed.

**Cause.** Since 0.3.0 the call also takes the session's zone, which decides what an abbreviation means. The replanner looked for that zone among the stored constants, and found none or several.

**Fix.** If the stored plan calls the first version of the function, which ignores the session's zone, the new plan of a materialized view calls it too.

**Cost.** Such a view resolves an ambiguous abbreviation as it did in 0.2.0, whatever the zone of the session that created it.

**Test.** `EarlierBackupTest.viewsThatNameTheirTimeZonesNeedNoZoneOfTheirSession`.
