# Rows took sequence values that they did not use

**Found by** the independent tester of constraints, a model. After `VALUES (DEFAULT), (2)`, a MERGE or a `DO UPDATE` that did not run, `currval` named a value that no row had, and a child row referenced
the wrong parent. Two MERGEs of 12,000 matched rows exhausted a smallint identity.

**Cause.** A sequence value comes from an operator, so that it is retracted with its row. That operator numbered every row, and a CASE above it discarded the value.

**Fix.** From cluster version 6 on, the operator has a condition. `EvaluationConditions` derives it from the CASE and COALESCE branches in which the written values read the number. All of MERGE,
mixed DEFAULT and ON CONFLICT are bound to such branches, so one rule covers them. A row whose condition is not true passes without state, and does not count toward the size of the next block.

| Option | Why not |
|---|---|
| Record for `currval` only the values that rows got | Leaves the exhaustion |
| Split the input, number one part, and unite them | Reads the input twice, and loses its order |

The condition must not fail where the value would not. Below AND, OR or a deferred error, one that can fail is therefore replaced by true, and such a row still takes a value.

**Cost.** The tests of those branches are evaluated twice. A statement without such a branch has the same plan as before.

**Test.** `unused-sequence-values.sql` in `ScriptedStatementTest` compares values and `currval` with PostgreSQL, and fails without the fix.
