# A constant key of a grouping set was not matched in ORDER BY

**Found by** the independent tester of the fix of [K537](bug-k537-grouping-sets-lose-keys.md), a model. That fix had caused it, and no release had it.

**Cause.** The fix stopped matching constants inside expressions, and thereby also whole keys of ORDER BY, DISTINCT ON and windows, such as `current_date`. It also matched the copies of an uncorrelated subquery,
which PostgreSQL treats as constants. The random test had neither form.

**Fix.** A whole sort or partition key resolves to the constant key's column, and a copy inside an expression matches only a key that varies by row. This costs nothing.

**Test.** The last statements of `repeated-keys.sql`, which fail without the fix.
