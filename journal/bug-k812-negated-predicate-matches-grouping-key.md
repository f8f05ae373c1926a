# K812: a negated predicate matched the key of another grouping set

**Found by** the independent tester of the fix of [K537](bug-k537-grouping-sets-lose-keys.md), a model. Release 0.5.0 has it too.

**Symptom.** With the sets `(a IN (1, 2))` and `(a)`, the output `a NOT IN (1, 2)` was NULL in the rows that have an `a`. The same held for `IS DISTINCT FROM` and `IS NOT TRUE`. `SELECT a, a` with the sets `(1), (2)` merged its keys.

**Cause.** These constructs were bound to other operators than in PostgreSQL, so they had other parts that could equal a key.

**Fix.** Beside grouping sets, `GroupedPredicates` gives each the parts of PostgreSQL's parse tree. Equal keys that name different outputs are kept apart.

**Wrong guess.** Marking each operand, so that no part matches, is not enough. In PostgreSQL `a IN (b, 2)` does contain the key `a = b`, and `IS NOT DISTINCT FROM` contains `IS DISTINCT FROM`.

**Cost.** None for other queries. The raise of the cluster version already plans the views with grouping sets again.

**Tests.** The last statements of `repeated-keys.sql`, and three more keys in `RandomGroupingTest`.

**Unconfirmed leads of that tester.** Other callers of `LinearPlan.canFail` may share the cause of [K810](bug-k810-constant-error-reveals-excluded-row.md). `ADD m serial, ALTER m SET DEFAULT 7` got a false 23502.
One view of 0.4.0 makes the raise of the version also change correct defaults that call `session_user`.
