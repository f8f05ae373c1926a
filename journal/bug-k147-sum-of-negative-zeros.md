# K147: a sum of negative zeros was positive

**Found by** the independent tester of views, a model.

**Symptom.** `sum` of `'-0'::real` gave `0`, where PostgreSQL gives `-0`.

**Cause.** `ExactSum` adds integers, which have one zero.

**Fix.** It counts negative zeros, and the sum is `-0` if all values are. Views store that count; the upgrade rebuilds their storage anyway.

**Test.** `expressions.sql` in `ScriptedStatementTest`.
