# K1181: TM004 named a number of committed writes that the client could not use

**Found by** the independent tester of the fix of K1123, a model. No release had it.

**Symptom.** The message counted `SET CONSTRAINTS` as a write, so a client that resumed after that count lost an INSERT. In split mode it counted within the last transaction, and also listed that transaction as skipped, so an INSERT ran twice.

**Cause.** `OutcomeReplay` knows only the outputs of one transaction, and not the client's statements.

**Fix.** The replay identifies the first further write by its seed. `StatementRunner` turns that into the statement's number in the pipeline, as the other TM004 has it, and no list of commits is appended.

**Cost.** None.

**Test.** Two further rows of `ResubmissionTest.neverReportsARequestAsCommittedThatADriverHasSplit`.
