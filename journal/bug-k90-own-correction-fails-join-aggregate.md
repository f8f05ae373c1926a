# K90: an aggregate over a join fails for a row that its transaction corrected

**Found by** the independent tester of the fixes to views, a model.

**Symptom.** Inside BEGIN, `sum(weight::int)` over a join gets 22P02 for a value that the transaction has replaced. It needs no view, and 0.3.0 has it too.

**Cause.** From reading: the scan yields the committed row, and its retraction arrives in a later batch. `QueryCursor.next` throws for an error that is counted after any batch.

**Open.** No fix has been attempted.

**Test.** An expected failure in `KnownExpressionIssuesTest`.
