# K153: capturing a repeated group took quadratic time

**Found by** the independent tester of the fixes, a model. No release had it.

**Symptom.** `regexp_match(repeat('a', 40000), '^(a|a.*b)*$')` took over 30 s, and 0.02 s on 0.3.0.

**Cause.** The fix of K140 searched for the end of each repetition separately, and each search could read the rest of the text.

**Fix.** `RegexAutomaton.findRepetitions` divides the text in one backward pass, in which each state keeps the preferred end. Only if that division exceeds a bound such as `{0,5}`
does each repetition, of at most 255, still take its own pass.

**Test.** `CostlyFunctionTest.repeatedGroupIsCapturedInLinearWork`. `RandomPatternTest` compares the groups with PostgreSQL's.
