# K148: comparing a date after 294246 with a timestamp fails

**Found by** the independent tester of views, a model.

**Symptom.** `date '5000000-01-01' > timestamp '2024-01-01'` gets 22008, where PostgreSQL gives true.

**Cause.** The comparison casts the date to a timestamp.

**Fix.** A comparison uses a cast of its own, which maps such a date to a value between the last timestamp and infinity. The upgrade's `PlanTerms` treats it as the old cast.
A view or check that keeps its plan of an earlier release keeps that release's error, because planning it again could [refuse it](bug-k96-upgrade-refuses-valid-view.md).

**Test.** `distant-dates.sql` in `ScriptedStatementTest`.
