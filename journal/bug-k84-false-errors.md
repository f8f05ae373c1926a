# False or internal errors for valid SQL

**Found by** the independent testers of queries and of reports, and the independent tester who followed up the leads, each, a model.

**Symptom.** GROUP BY a primary key that ALTER TABLE added got 42803. A materialized view with a guarded subquery in an aggregate got XX000. FOR UPDATE of a materialized view got 42P01. CASE does not guard a correlated subquery with DISTINCT, UNION or FULL JOIN over the failing expression.

**Cause.** Grouping read only the storage key. Constant folding evaluated `$raise_error(NULL)`. The clause named a view fragment as a table. An error row on the left of a join matches nothing, so the correlated key that comes from the right stays unknown and `$catch_errors` cannot assign it to a row.

**Fix.** The first three are fixed; the clause covers the view's input tables whole, which keeps such queries working outside BEGIN, where PostgreSQL's 42809 would not. **The CASE guard is open**, and was not attempted. Matching left error rows that have known keys in `JoinMatcher` is the likely fix; it changes the errors that views store.

**Test.** `select-lists.sql` in `ScriptedStatementTest`, which differs from PostgreSQL without the fix. `LockingClauseTest.secondLockerOfRowAborts`. The open part has an expected failure.
