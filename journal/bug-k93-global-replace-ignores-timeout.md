# K93: global replacement and two jsonb operators ignore timeouts

**Found by** the independent tester of the fixes to views, a model.

**Symptom.** `regexp_replace(..., 'g')` ran for 35 s under a timeout of 1 s, and `?|` and `-` of `jsonb` for 5 to 9 s. They are siblings of K74.

**Cause.** Each takes quadratic time, and none polls the cancellation between its steps.

**Fix.** RE2/J reads the text through a `CharSequence` that reports to `WorkMeter`. The `jsonb` operators `?|`, `?&` and `-` look keys up in a set, and so are no longer quadratic.

**Test.** `CostlyExpressionTest.longCallsObeyTheTimeout` and `jsonbKeysAreLookedUpWithinTheTimeout`.
