# Grouping sets lost or merged keys

**Found by** the independent tester of the planner, a model, in four forms. Subtotals had a NULL label, detail rows appeared twice, and a grand total showed a constant key. Writes and views stored those rows.

**Cause.** The binder finds the copies of a key by the equality of bound expressions. That is too narrow for subqueries and for literals that became different parameters, and too wide for constants,
for equal outputs of a subquery, and for syntax that is bound to other operators.

| Form | Fix |
|---|---|
| A key with a literal, named by position | A statement with grouping sets keeps its literals |
| A key with a subquery | `RepeatedKeys` compares [shapes](bug-k538-volatile-keys-evaluated-twice.md) |
| Two equal outputs of a subquery | Below grouping sets, each field gets a column of its own. A column that USING has merged stays that of its input |
| A constant key | It becomes a column that replaces one select item. No constant inside an expression matches |
| `a IS NOT NULL` matched the key `a IS NULL`, and `CASE a WHEN 1` the key `a = 1` | Beside grouping sets, their operand is wrapped, so that the parts which the text lacks equal no key |

The rule for constants comes from experiments with PostgreSQL 18: it nulls only the item that the key names, also for `1 + 1`, while `GROUPING` matches any equal constant.

**Not chosen.** Comparing syntax would treat `s.id` and `id` as different. Binding GROUP BY first and sharing its subqueries with the select list breaks the deferral of their errors inside CASE.

**Cost.** Statements with grouping sets that differ in a literal no longer share a plan. Raising the cluster version rebuilds the materialized views with grouping sets.

**Test.** `RandomGroupingTest` and `repeated-keys.sql` compare with PostgreSQL. `Release6UpgradeTest` covers the stored views.
