# K143: a view omitted a failing row after its join order changed

**Found by** a review of the code, and reproduced by the fixer of expressions, both models.

**Symptom.** A row with an invalid cast had no join partner. After CREATE INDEX, an UPDATE gave it one. The definition failed with 22P02, but the view answered without the row.

**Cause.** A join counts the error of a left row always, and that of a right row once per match. The new order retracted an error that the old one had never counted, and that cancelled the new error.

**Fix.** If an expression below a join can fail, a retracted error is never added up: the maintainer rebuilds the hidden table, and a reader evaluates the definition.
A maintainer also rebuilds a table that has errors when it starts or its plan changes, because no later change might retract them.

**Cost.** One rebuild for each step of maintenance in which such a row changes.

**Test.** `FailingRowTest.viewFailsForARowThatAnEarlierJoinOrderDidNotEvaluate`.
