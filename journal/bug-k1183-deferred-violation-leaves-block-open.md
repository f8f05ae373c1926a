# K1183: a deferred violation can fail the last statement instead of COMMIT

**Open.** No fix has been tried. Nothing is written, and the SQLSTATE is right.

**Found by** the independent tester of the fix of K580, a model.

**Symptom.** For the pipeline `BEGIN; INSERT; COMMIT`, PostgreSQL answers the INSERT, fails COMMIT with 23503 and ends the block. Tidemark fails the INSERT and skips COMMIT, so the next query gets 25P02.

**Cause.** Only a block with a savepoint or a chain evaluates its last statements before the commit, which is what tells a deferred violation from an immediate one.

**Options.** That evaluation for every block with a deferrable key would check each key twice, and turn some 23503 into 40001. A mark on the sequencer's error needs a new field in its response.

**Expected failure.** `CommitPipelineTest.deferredViolationWithoutASavepointFailsTheCommit`.
