# K841: a block that only read under a committed id saw the past

**Found by** the independent tester of the fixes of request ids, a model.

**Symptom.** Middleware set one id in two transactions. The second only read, missed the commit of the first, and committed.

**Cause.** The fix of K531 took it for a resubmission, and a COMMIT without writes compared nothing.

**Fix.** A READ ONLY transaction reads the present. Any other block whose id ends with it is compared with the outcome, and gets TM002. A block that rolls back cannot be told from a resubmission.

**Test.** `ResubmittedQueryTest.blockThatOnlyReadsNeverCommitsWithThePast`.
