# K306: commits after TM001 had no notice

**Found by** the independent tester of transactions under faults, a model. The fix of K16 caused it.

**Symptom.** With `tidemark.report_commits`, a resubmitted pipeline got TM001 for its first write and committed its second without a notice.

**Cause.** `DeferredError` discards all responses after the error, and notices were among them.

**Fix.** It keeps the notices of commits, and sends them before the error.

**Test.** `ResubmissionTest.reportsCommitsOfRestOfPipeline`.
