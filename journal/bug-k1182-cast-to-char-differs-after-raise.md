# K1182: a cast to `"char"` in a statement differed from the stored one after `raise-version`

**Found by** the independent tester of the SQL fixes, a model. The fix of [K1140](bug-k1140-casts-changed-under-old-identifiers.md) had caused it, and no release had it.

**Symptom.** ON CONFLICT got 42P10 for a unique index of 0.5.0 with such a cast, also for ASCII values. A generated column stored `É` where its expression gave `\303`.
The new test also showed that a stored `É` no longer equalled the literal `'É'`.

**Cause.** From cluster version 6 on, statements got the new function `$char`, while indexes, constraints and generated columns kept the old cast. Input changed at once, and stored values never.

**Fix.** `"char"` is a whole character again, as in 0.5.0, in input and in casts. `$char` is deleted, and the raise no longer plans views again for it.

**Not chosen.**

- Converting the stored expressions: the raise reads no rows, so it cannot rebuild an index, and `é` and `è` would collide in a unique one.
- Matching both casts in conflict targets: queries would still miss the index and the stored values.
- Undoing only the cast: `name::"char" = 'é'` would never be true.

**Cost.** This part of [K546](bug-k546-accepted-invalid-input.md) is open again: PostgreSQL keeps only the first byte, and reads octal escapes. That is less harmful than values that differ from themselves. A fix needs a rewrite of the stored values.

**Test.** `conflictTargetMatchesAnIndexOfRelease5OnACastToChar` and `newCharValueEqualsThatOfRelease5` in `Release6UpgradeTest`. `KnownValueIssuesTest` has the expected failure, which `invalid-input.sql` no longer checks.
