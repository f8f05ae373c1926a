# K579: DROP INDEX gave 40001 to a write outside BEGIN

**Found by** the independent tester of bulk writes, a model, and the independent tester who followed up earlier suspicions, a model. The checker that replays histories on PostgreSQL hit it too.

**Symptom.** An UPDATE or INSERT ... SELECT failed if the index that it scanned was dropped. The equal query continued in the table.

**Cause.** A worker reports the missing index as 40001. `PipelineCommit` started a write again only after a dropped table.

**Fix.** It does the same for that error, with the latest catalog. A transaction whose client has received results still gets the 40001.

**Cost.** The write repeats its work.

**Test.** `DroppedIndexTest`.
