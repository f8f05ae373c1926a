# Costly functions escaped their budgets and timeouts

**Found by** the independent tester of overload, a model.

**How it showed.** `&&` and `@>` of long arrays, a pattern with 200 `\w`, and a cast of `1e130000` to `jsonb` ignored timeouts, blocked the apply
thread, or stalled all commits.

**Cause.** Costs were added only to expressions that were compiled under a budget, and a cast was charged after it ran. Nothing polled for
cancellation inside a call. RE2/J parses in quadratic time, and `\w` was translated to about 750 ranges.

**Fix.**

- Array containment and overlap sort one side.
- These, `LIKE`, `jsonb` containment, numeric conversions and the compilation of long patterns report their work to `WorkMeter`, which charges the active
  budget and polls the statement's cancellation. Compiling a view's expressions under a budget instead would have deferred every change of a view that
  calls `power` or `format`, whose costs count as unbounded.
- A search by a regular expression or for a substring, `btrim` and the planner's steps report to `WorkMeter` too. RE2/J no longer skips to a literal prefix with `String.indexOf`; that cost was not measured.
- RE2/J compiles a translation of more than 192 Ki characters one class, or 32 Ki characters of one, at a time, and `RegexAutomaton` searches for it.
- The cache of patterns is limited to an estimated 32 MiB instead of 256 entries.

`sqrt`, `power` and `trim_scale` of numerics with 131,000 digits took at most 0.4 s, so they stay uninterruptible.

Reads have no cancellation message, so a worker continues a row of a cancelled read until the call's timeout of 10 s.

**Planning.** With a timeout of 1 s, 30 natural joins of 1,500 columns took 22 s on 0.3.0; 60 now end within 1.4 s. A report that 180 correlated subqueries ignored a timeout did not repeat.
Counts, maxima, guarded scalars, EXISTS, IN with LIMIT and the values of an UPDATE, on 5,000 rows, all ended within 1.8 s on both releases.

**Test.** `CostlyFunctionTest` and `CostlyExpressionTest`.
