# False or internal errors for valid SQL

**Found by** the independent testers of queries and of reports, and the independent tester who followed up the leads, each, a model.

**Symptom.** GROUP BY a primary key that ALTER TABLE added got 42803. A materialized view with a guarded subquery in an aggregate got XX000. FOR UPDATE of a materialized view got 42P01. CASE does not guard a correlated subquery with DISTINCT, UNION or FULL JOIN over the failing expression.

**Cause.** Grouping read only the storage key. Constant folding evaluated `$raise_error(NULL)`. The clause named a view fragment as a table. An error row on the left of a join matches nothing, so the correlated key that comes from the right stays unknown and `$catch_errors` cannot assign it to a row.

**Fix.** The locking clause covers the view's input tables whole, which keeps such queries working outside BEGIN, where PostgreSQL's 42809 would not.
`CatchKeys` traces the correlated keys down a guarded subquery, and each join starts from the input that has them. Error rows keep the NULL padding and the merged keys of a full join.

**Rejected.** Copying a left error row's keys into the right columns of an inner join. A look-up by those columns swaps the inputs, and would count the error differently from a full load.

**Cost.** A join inside a guarded correlated subquery cannot start from another input, even if that is more selective.

**Test.** `select-lists.sql` and `subquery-errors.sql` in `ScriptedStatementTest`, and `LockingClauseTest.secondLockerOfRowAborts`.
