# K150: the upgrade refused every view of 0.3.0 that it planned again

**Found by** the fixer of regular expressions, a model. No release had it.

**Symptom.** After an upgrade from 0.3.0, reads of a view with a cast to `name` or a guarded subquery failed with 0A000.

**Cause.** `ViewReplanner` required equal `SchemaReferences`. Those had gained the primary keys on which a GROUP BY relies, which are null in a view of 0.3.0. The unit tests imitated only views of 0.2.0.

**Fix.** It compares only the references that 0.3.0 recorded.

**Test.** `ViewUpgradeTest.plansAnAffectedViewOfRelease3Again`.
