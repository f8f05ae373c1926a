# K211: a sweep that another statement followed never committed beside a writer

Found by the independent testers of sweeps and of recorded histories, which are models.

- **Symptom.** In an atomic batch or a block, a write of 240,000 to 500,000 rows that was not the last statement got 40001 after 16 to 89 s, beside one point writer.
- **Cause.** Such a write keeps its updates in memory. Every catch-up resolved all of them again, rebuilt two overlays and sent all probed keys to the workers, which outlasted every reservation.
- **Fix.** A staged transaction indexes those updates once (`UpdateLog`). A `PartialPass` builds the overlays only for the keys that a correction touches or a read selects, and checks only the changed keys.
- **Sibling.** The first probe of 480,000 inserted keys was one read, each page of which repeated its keys. It took over 90 s on a busy machine, and in one run the gateway stopped, whose log we did not keep. Probes now take 16,384 keys each.
- **Rejected.** Summing the earlier statements' updates at each read, which is quadratic for a batch that updates one row many times.
- **Cost.** A join that loads further rows during such a catch-up does so on one thread.
- **Test.** `LivelockTest.sweepBeforeAnotherStatementOfItsBatchCommits`. `StagedCatchUpTest` and `LiveTransactionPropertyTest` check the results.
- **Later check.** The stop of the gateway did not recur. On a heap of 1 GiB, five kinds of atomic batches of 450,000 updates committed beside a writer. Of three such batches at once, two got 53000. Its cause remains unknown.
