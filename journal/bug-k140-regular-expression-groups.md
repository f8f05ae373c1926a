# K140: lazy quantifiers and groups differed from PostgreSQL

**Found by** a review of the code, and reproduced against PostgreSQL 18 by the fixer of expressions, both models.

**Symptom.** `regexp_replace('abcd', 'a.*?(bcd|b)', 'X')` gave `X` instead of `Xcd`, and `regexp_match('aaaab', 'b*(a+?a*)(a*)')` gave `{aaaa,""}` instead of `{a,aaa}`.

**Cause.** RE2 takes the first alternative that works. In PostgreSQL each part of a pattern takes the longest or shortest text that lets the rest match. Matching again with
reversed alternatives detected, and refused, only some of the differences.

**Fix.** RE2 only searches. `RegexMatcher` chooses the end of a shortest match and divides a match among its groups, from the possible starts and ends that `RegexAutomaton`
finds. The refusals of ambiguous and of skippable groups are gone.

**Why no library.** RE2/J has one preference for a whole pattern, first or longest, and returns one end for each start. It has no shortest match, and keeps a group's text from an earlier
repetition. Asking it about each possible boundary would take quadratic time for every group. `java.util.regex` also takes the first alternative, in exponential time.

**Cost.** Reading groups takes two passes over the match for each level of nesting. A repeated group took quadratic time until K153.

**Test.** `RandomPatternTest`, and `expressions.sql` in `ScriptedStatementTest`.
