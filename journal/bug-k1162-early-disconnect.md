# K1162: a query that started after its client's disconnect was never cancelled

**Found by** the independent tester of the fix of K1122, a model. 0.5.0 has it too.

**Symptom.** A client sent a long query or a lock request and closed its socket at once. Its session kept running, with its advisory locks, in 15 of 20 trials.

**Cause.** The check ran when the connection closed, and the session's thread had not yet started the query.

**Fix.** The timer that ends abandoned writes repeats that check every 250 ms. It costs a connected session nothing.

**Test.** `AbandonedWriteTest.queryThatStartsAfterTheDisconnectEndsWithItsLocks` timed out without the fix.
