# K579: DROP INDEX gives 40001 to a write outside BEGIN

**Open.** No fix has been tried.

**Found by** the independent tester of bulk writes, a model, and the independent tester who followed up earlier suspicions, a model.

**Symptom.** An UPDATE or INSERT ... SELECT fails if the index that it scans is dropped. The equal query continues in the table.

**Suspected cause,** from reading the code. `ReadExecution` reports the missing index as 40001, after which `PipelineCommit` does not start the write again.

**Expected failure.** `KnownTransactionIssuesTest.updateOutlastsTheIndexThatItScans`.
