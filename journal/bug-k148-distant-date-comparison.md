# K148: comparing a date after 294246 with a timestamp fails

**Found by** the independent tester of views, a model.

**Symptom.** `date '5000000-01-01' > timestamp '2024-01-01'` gets 22008, where PostgreSQL gives true.

**Cause.** The comparison casts the date to a timestamp.

**Open.** No fix has been attempted. It needs a saturating conversion that only comparisons use, and that the upgrade's `PlanTerms` treats as the old cast.

**Test.** `ScriptedStatementTest.dateBeyondAllTimestampsIsComparedWithThem` is expected to fail.
