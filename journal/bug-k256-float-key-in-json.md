# K256: a float as a JSON key lost its exponent

**Found by** the independent tester of the fixes to large values, a model.

**Symptom.** `jsonb_build_object(1e30::float8, 1)` had a key of 31 digits, where PostgreSQL has `1e+30`.

**Cause.** The key was converted to a JSON number first.

**Fix.** It is the text of the float. `PlannerFixes` lists views that may hold such a constant.

**Test.** `expressions.sql` in `ScriptedStatementTest`.
