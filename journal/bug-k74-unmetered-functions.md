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
- A pattern with more than 12 such classes is compiled for the blocks of code points that its text has.

**Still open.** Compiling and matching a regular expression cannot be interrupted, and a text with characters of very many scripts still makes
the former slow. Searching for a long substring, and arithmetic on huge numerics, are charged only in folds. A worker finishes a row of a cancelled read.

**Test.** `CostlyFunctionTest`. `KnownProgressIssuesTest.regularExpressionMatchObeysStatementTimeout`, expected to fail, shows the open part.
