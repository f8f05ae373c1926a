# An error without columns revealed a row that a view excludes

**Found by** the independent tester of the fix of [K521](bug-k521-errors-reveal-private-values.md), a model. `CASE WHEN phone >= '555' THEN 1 / 0 END` passed the barrier, and a role read a hidden value bit by bit.

**Cause.** The barrier used the optimizer's test for conditions that fail for some rows, which ignores calls without columns. Under CASE, OR or AND, the rows decide whether such a call is evaluated.

**Fix.** Every call counts. Exempting the constant operand of a comparison would keep more index reads, but an earlier conjunct still decides whether it is evaluated.

**Missed at first.** A read of a materialized view passes conditions on its keys into the definition, which it evaluates while the view is behind. `ViewFragment.selectKeyConjuncts` used the same test, and the probes failed in one run under load. It now counts such calls too.

**Cost.** On a protected view, a condition such as `created_at > now() - interval '1 hour'` uses no index. One with a plain parameter or literal still does.

**Test.** Two probes of `PrivateValuesTest`, which fail without the fix.
