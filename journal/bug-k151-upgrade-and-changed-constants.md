# K151: the upgrade missed the constants that K140 and K142 changed

**Found by** a developer, and reproduced on data of 0.3.0 by the fixer of regular expressions, both models.

**Symptom.** A view with `regexp_replace('abcd', 'a.*?(bcd|b)', 'X')` or `true::name::text` kept the answer of 0.3.0, unlike its definition.
The definition `id * -(2147483648)` failed with 22003, and so did its view if that was planned again.

**Cause.** A plan holds the results of calls with constant arguments, and `PlannerFixes` did not list these. The negated literal had become an `integer`.

**Fix.** `PlannerFixes` recognizes a cast to `name`, and a pattern function that is applied to a literal or missing from the plan. The upgrade rewrites
a view's text to `-(2147483648::bigint)` and `-(9223372036854775808::numeric)`, which keeps its meaning.

That missed `substring(11::text FROM '2*(1+?1*)(1*)')` beside another `substring` that the plan still has. So a pattern with a group, an alternative or a lazy quantifier
counts too, if the function may be called more than once.

**Unchanged.** K84 was listed already. K90, K143, K144 and K147 change evaluation or storage, not stored plans. A kept plan still has the type `varchar` for `nullif` of a `varchar`:
its values are right, and planning it again could refuse it (K96).

**Test.** `ViewUpgradeTest.plansAnAffectedViewOfRelease3Again` and `addsCastsThatKeepTheTypesOfNegatedLiterals`.
