# K307: TRUNCATE ... RESTART IDENTITY hid a duplicate key of the writes before it

**Found by** the independent tester of transactions under faults, a model. The fix of K18 caused it.

**Symptom.** In split mode, an INSERT of 70 MB, an INSERT of a duplicate key and that TRUNCATE all committed, instead of failing with 23505. At the first commit's timestamp, an index and a view disagreed with the table.

**Cause.** Only workers check the keys of writes that have left the gateway's memory, and they checked the sum of a stage's two parts. The retractions of the second part cancelled the duplicate.

**Fix.** `StageValidator` checks the first part by itself, and then the sum.

**Cost.** A table that both parts write is checked twice.

**Test.** `WritesBeforeDdlTest.truncationDoesNotHideDuplicateKeyOfSpilledWrite`.
