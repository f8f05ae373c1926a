# K152: 200 small patterns were compiled again for each row

**Found by** the independent tester of the fixes, a model. No release had it.

**Symptom.** 30,000 matches against 200 patterns such as `\w+ \w+ \w+ 17` took over 30 s. Release 0.3.0 took 4 s, and then 0.03 s.

**Cause.** K74 limited the cache to 32 MiB. RE2/J holds the Unicode ranges of each `\w` separately, so about 140 such patterns fit, and each miss cost 20 ms.

**Fix.** A pattern with a long translation is first matched by `RegexAutomaton`, whose compiled classes all patterns share through a cache of 4 MiB. RE2/J compiles it only after
the searches have taken as many steps as that costs. So a miss costs little more than parsing.

**Test.** `CostlyFunctionTest.patternsThatExceedTheCacheAreNotCompiledForEachRow`.

**Correction.** The first version also deferred long patterns of literals. Those that overflow RE2's stack then matched until they were compiled, which took away the trigger of three
tests of K11. Only large classes are deferred now.
