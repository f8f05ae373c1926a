# K1180: the retry of a request that a driver had split still got TM001 or TM002

**Partly open.**

**Found by** the independent tester of the fix of K1123, a model. Release 0.5.0 has it too.

**Symptom.** As in [K1123](bug-k1123-prefix-of-request-is-called-committed.md), a driver's Sync commits a prefix of a request outside BEGIN. The retry got TM002 if that prefix was one DDL statement in atomic mode. It gets TM001 if the client fetches a result that no outcome has, before it sends the first write that has not run.

**Cause of the first.** DDL alone commits with one digest, but has several parts inside a longer transaction, so the mismatch came at the DDL itself.

**Fix of the first.** The replay recognizes that digest, and TM004 names the statement after it.

**Cause of the second.** The client waits for an answer, and the server has not seen the rest of the request. Up to there, the messages of a split request and of a whole one are equal.

**Not tried.** The tester suggested TM004 for every such error before Sync. A request that has committed whole would then be told to send its rest again, and a look-up cannot tell the two apart either.
The error would have to say which of the writes that the server has not seen are committed, and an outcome holds only their digests. A limited fix seems possible where all committed writes have already been repeated.

**Tests.** In `ResubmissionTest`: `neverReportsARequestAsCommittedThatADriverHasSplitAfterItsDdl`, and the expected failure `neverReportsASplitRequestAsCommittedBeforeItsLastWrite`.
