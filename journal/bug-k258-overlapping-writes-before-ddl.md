# K258: an overlapping submission of writes and DDL got 40001

**Found by** `PendingTableTest` on a busy machine.

**Symptom.** Three sessions sent `INSERT ...; CREATE UNIQUE INDEX ...` under one request id. With staggered starts, 15 of 99 submissions got 40001 instead of the stored result.

**Cause.** The first submission committed during the INSERT of another. That one then found its plan outdated, and failed before it looked for the outcome.

**Fix.** Writes that wait for DDL meet a new catalog only at their commit, which looks for the outcome if their plans have changed. None of 192 submissions failed afterwards.

**Test.** `PendingTableTest.submissionIsReplayedIfAnotherCommitsDuringItsInsert`.
