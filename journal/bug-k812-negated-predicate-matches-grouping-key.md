# A negated predicate matches the key of another grouping set (open)

**Found by** the independent tester of the fix of [K537](bug-k537-grouping-sets-lose-keys.md), a model. Release 0.5.0 has it too.

**Symptom.** With the sets `(a IN (1, 2))` and `(a)`, the output `a NOT IN (1, 2)` is NULL in the rows that have an `a`. The same holds for `IS DISTINCT FROM`, `IS NOT TRUE`, and a list beside one of its equalities.
`SELECT a, a` with the sets `(1), (2)` merges its keys.

**Cause.** These constructs are bound to other operators, whose parts equal the key. Only `IS NOT NULL` and `CASE x WHEN` call `Scope.markRewrittenOperand`; the others should too.
That marker was `coalesce(a)`, which the same key of a user matched, also inside a second `coalesce`. It is now `coalesce(NULL, a)`.

**Test.** `KnownSqlIssuesTest`, as an expected failure.

**Unconfirmed leads of that tester.** Other callers of `LinearPlan.canFail` may share the cause of [K810](bug-k810-constant-error-reveals-excluded-row.md). `ADD m serial, ALTER m SET DEFAULT 7` got a false 23502.
One view of 0.4.0 makes the raise of the version also change correct defaults that call `session_user`.
