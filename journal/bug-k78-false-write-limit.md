# False 54000 for batches and under contention

Found by the independent testers of commit and leads, which are models.

- **Symptom.** Batches of INSERTs inside BEGIN failed past 64 MiB, and so did a transaction below that whose rows others updated.
- **Cause.** Prefetched statements released their updates and then could not be removed. The corrections of a catch-up counted as writes.
- **Fix.** Only small blind writes are evaluated ahead, and they keep their updates. Corrections count only against the memory of a statement.
- **Cost.** A pipelined INSERT ... SELECT over a function probes its keys in a round trip of its own.
- **Test.** `TransactionScenarioTest.pipelinesOfInsertsContinuePastTheRetainedSize` and `concurrentUpdatesDoNotCountAsWritesOfTheTransaction`.
