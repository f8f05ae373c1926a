# K95: unrelated DDL starves the COMMIT of a large transaction

**Found by** the independent tester of the fixes to transactions, a model.

**Symptom.** COMMIT did not end in 40 s beside one writer and DDL on another table, and took 2.4 s without the DDL. 0.3.0 has it too.

**Cause.** After a `CatalogMismatch`, `CommitRound` caught up with the writer, which took longer than the interval between DDL statements. The
sequencer also ended the transaction's reservation.

**Fix.** The round validates its plans against the new catalog and sends the request again with the same read timestamp, and its reservation stays.
From the third such response on, `CatalogReservation` defers other DDL until the request returns.

**Failed attempt.** Without `CatalogReservation`, a large request still never had the current version beside two sessions that ran DDL without a pause.

**Cost.** DDL can wait up to 500 ms for each such transaction. With 2, 16 and 64 sessions that only ran DDL, in one run each on a shared machine, throughput
fell by 10 to 35%, and the longest statement with 64 sessions from 8.5 s to 1.2 s. A commit request has one more field.

**Test.** `UnrelatedDdlTest.largeTransactionCommits`, and the tests of the catalog's reservation in `SequencerTest`.
