# K90: an aggregate over a join fails for a row that its transaction corrected

**Found by** the independent tester of the fixes to views, a model.

**Symptom.** Inside BEGIN, `sum(weight::int)` over a join gets 22P02 for a value that the transaction has replaced. It needs no view, and 0.3.0 has it too.

**Cause.** Workers merge the equal rows below a join into additive rows, and `OverlaySource` appended the transaction's own changes as negative ones. So the
retracted row was evaluated, as an argument or as a grouping key, and `QueryCursor` reported its error before the retraction arrived.

**Fix.** `OverlaySource` adds the own changes to the committed rows of their groups, and yields only the sums. That costs one look-up per row of such a read.

**Test.** `FailingRowTest.joinAggregateIgnoresARowThatItsTransactionHasRetracted`.
