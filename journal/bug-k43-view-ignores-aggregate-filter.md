# K43: FILTER did not guard an aggregate's argument in a materialized view

**Found by** an independent tester, a model.

**Symptom.** `array_agg(total / quantity) FILTER (WHERE quantity > 0)` failed every read of the view with 22012.

**Cause.** `FragmentPlanner` stores the text of a numeric, float, interval or `jsonb` argument as a further key, and took it from the FILTER's CASE without the condition.

**Fix.** The further key has the same CASE, at the cost of evaluating the condition again. The upgrade plans existing views again.

**Test.** `FailingRowTest.filterGuardsTheArgumentOfAnAggregate`.
