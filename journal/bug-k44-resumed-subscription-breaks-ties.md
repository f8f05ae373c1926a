# K44: a resumed subscription broke ties differently

**Found by** the independent tester of views, a model.

**Symptom.** After CREATE INDEX, a resumed subscription to a join with `ORDER BY ... LIMIT` removed a row that it had never sent.

**Cause.** Ties were broken by the columns of the optimized plan, whose order follows the join order.

**Fix.** SUBSCRIBE gives each LIMIT a total order before it is optimized. Such a LIMIT then reads all columns of its input.

**Test.** `FailingRowTest.subscriptionBreaksTiesAlikeAfterCreateIndex`.
