# K472: a costly join condition ignored the timeout

**Found by** the independent tester of the fix of K421, a model. 0.3.0 has it too.

**Symptom.** `x <> ALL (ARRAY(SELECT ...))` over 40,000 rows and 300,000 elements still ran after 150 s with a timeout of 2 s, and after its client had gone.

**Cause.** The plan joins the one row of the array with all rows. A join checked for cancellation between batches of left rows, and [`WorkMeter`](bug-k74-unmetered-functions.md) covers only calls that take more than linear time.

**Fix.** A join checks before each evaluation of its condition. The comparison itself still takes quadratic time, as in PostgreSQL.

The first fix polled the session's memory context. Its tester, a model, showed that a timeout in an atomic batch was then reported for an earlier statement with such a join: those statements are evaluated
again under a cancellation of their own. Running that evaluation in the transaction's memory context did not help, because it shares the session's cancellation. The join now polls that of its dataflow.

**Cost.** A fold on the sequencer pays 4 steps for each pair.

**Tests.** `CostlyExpressionTest.costlyJoinConditionObeysTheTimeout`, which reached its socket timeout without the fix, and `BatchTimeoutTest`, which failed with the first fix.
