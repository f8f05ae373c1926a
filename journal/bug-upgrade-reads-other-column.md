# The upgrade made a view of 0.2.0 return another column

**Found by** the independent tester of the fixes to views, a model. No release had this: it came with the fix of K55.

**Symptom.** `SELECT id FROM t WHERE hub = 1 OR weight = 5`, materialized on 0.2.0, returned `hub` or `price` as `id` after the upgrade, if an index of the OR had been dropped or created since.

**Cause.** The indexes decide whether the OR is a union, so even the right reading of the text differed from the stored plan. `ViewReplanner` then took the closest reading, which exchanged two names that nobody had changed.

**Fix.** A reading needs the stored plan's terms exactly if it renames an object whose current name is in the text, or if its renames leave a stored column unread. Otherwise the view is refused. Requiring that of every rename refused a view of 0.2.0 whose plan a fix had changed.

**Test.** `ViewUpgradeTest.assumesNoRenameThatTheStoredPlanDoesNotConfirm`. A first test with a dropped index passed without the fix, because today's planner stores another plan than 0.2.0 did.
