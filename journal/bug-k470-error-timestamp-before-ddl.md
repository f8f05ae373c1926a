# K470: a data error in or before DDL reported an earlier timestamp

**Found by** the independent tester of the record under faults, a model, whose replay did not find the conflicting row. 0.3.0 has it too.

**Symptom.** After 23505 of an INSERT that DDL followed, or 23514 of ADD CHECK, `tidemark.commit_timestamp` was still the session's previous commit. The error did not hold there.

**Cause.** Only the commit of ordinary statements reported the timestamp of its error.

**Fix.** A failed DDL step reports it too. A write that fails before its commit, as it does before DDL, after a Flush or in a block, reports its snapshot. The first change alone left three cases of the test failing.

**Test.** `WritesBeforeDdlTest.dataErrorHoldsAtTheReportedTimestamp`, whose seven cases with DDL failed without the fix.
