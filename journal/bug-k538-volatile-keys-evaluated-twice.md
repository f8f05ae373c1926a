# A volatile key of a window or percentile was evaluated more than once

**Found by** the independent tester of the planner, a model. Two functions over `WINDOW w AS (ORDER BY random())` saw different orders, and a percentile of `price * random()` was an arbitrary value.

**Cause.** The parser copies a named window into each call, and the rewrite of a percentile copies its expression. Each copy was bound to a call site of its own.

**Fix.** PostgreSQL does not treat these two specially: any sort, partition or group key that repeats an expression of the same list is that expression. `RepeatedKeys` applies that rule to windows,
ORDER BY, DISTINCT ON, GROUP BY and the ORDER BY of an aggregate. It compares shapes, which omit call sites and number a subquery's own columns in order. That also ends the false errors 42803 and 42P10 for
a repeated subquery. Two equal items of a select list keep separate values.

**Cost.** Only an expression with a subquery or a volatile call gets a shape. Its relation is copied once.

**Test.** `repeated-keys.sql` in `ScriptedStatementTest`.
