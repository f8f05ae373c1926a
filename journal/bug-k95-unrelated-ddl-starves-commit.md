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

## Second fix: retries that outlast the reservation

**Symptom.** On saturated cores the history checker reported `starvation` for pipelines of over 20 statements.

**Wrong guess.** We suspected conflicts on their rows. A trace of each attempt showed up to 12 `CatalogMismatch` responses in a row, also for single statements. Planning again and reading the outcomes took 0.5 to 2 s there.
The reservation of the catalog started at 20 ms, ended at 500 ms at the latest, and was lost at each mismatch, so the checker's next DDL nearly always came first.

**Fix.** It lasts three times the slowest retry, up to 5 s, and survives a mismatch. Above 500 ms, DDL waits on its gateway, so the bound on waits in the sequencer is unchanged. Such a reservation is granted only to a request with an
outdated catalog, so none start while DDL waits, apart from those of requests that were already under way. We rejected accepting an outdated catalog when the DDL is unrelated: only the planner knows that.

Three nodes and the checker on three cores of a busy machine, one run each. The load of that machine varied, and the second pair's later build also has unrelated changes.

| | 100 s: before; after | 70 s: before; after |
|---|---|---|
| Checked statements | 4,734; 8,919 | 2,588; 4,862 |
| Atomic pipelines, p90, s | 6.3; 2.7 | 9.5; 4.3 |
| Split pipelines, p90, s | 5.2; 3.4 | 9.2; 3.4 |
| DDL, p90, s | 2.7; **5.8** | 4.1; **6.0** |
| Verdict | `starvation` of a sweep; verified | Both verified |

A third run of the earlier code, for 70 s and without a counterpart, checked 5,149 statements with p90s of 3.3 and 4.0 s. So these runs do not establish a gain in rate; the traces and the simulation show the fix.

**Open.** Single pipelines and sweeps still reach the checker's timeout of 20 s there. Some sweeps need that long only to scan. Others are [K58](bug-k58-delete-relative-to-maximum.md): one call to the sequencer takes up to 500 ms, so no
reservation of reads lasts through a catch-up, and a longer one would raise the bound on every commit's wait. [K112](bug-k112-view-with-several-maxima.md) was not worked on.

**Test.** `CommitScenarioTest.slowWriteCommitsBesideContinuousDdl`, and the planted bug `reservation-short-catalog`.
