# K544: a cancelled batch answered a duplicate key with success

**Found by** the independent tester of earlier testers' leads, a model.

**Symptom.** An INSERT of 40,000 rows with a duplicate got its success tag when a later statement of its batch timed out. Nothing was stored.

**Cause.** The workers check the keys of a staged write at the end of its batch. `PipelineCommit` returned the row counts of the statements before a timeout without that check.

**Fix.** A batch evaluates such statements again, with the check, as it does those that read. If that takes over 500 ms, the error replaces the result. In a block, which has no second
evaluation, the error replaces it at once. The same now holds there for a statement that is planned with a later catalog than its snapshot's.

**Cost.** The error of a batch whose earlier statements insert keys follows their second evaluation.

**Test.** `BatchTimeoutTest.stagedInsertOfADuplicateKeyGetsNoSuccessTag`.
