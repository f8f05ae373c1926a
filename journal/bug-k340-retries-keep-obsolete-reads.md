# K340: every retry of a small write costs more than the last

**Found by** the fixer of contention, a model, while tracing [K112](bug-k112-view-with-several-maxima.md).

**Symptom.** 200 sessions copied the newest row of a table through `format`, beside 20 that inserted. 138 statements timed out after 30 s.

**Cause.** A catch-up evaluates a small transaction again, but kept all earlier reads. Each attempt added a range from the new maximum or first row, and the gateway
brought all of them up to date, sent them and reserved them. The old ranges also made the reservation of a queue head a wide one. Removed hints stayed in the size budget.

**Fix.** After an evaluation without an error, `WorkingSet` removes the reads that it did not look up, except for equality reads without a filter. The same load then had no timeout, and its
longest statement took 7.8 s (three nodes on four busy cores, one run each).

**Cost.** Slow writes of the newest row no longer draw on the table's token bucket besides that of their order. In the simulation they get 20 reservations instead of 33.

**Test.** `LiveTransactionPropertyTest.smallTransactionCarriesNoRangeOfAnEarlierEvaluation`. K111's expected failure had a worker delay of 3 ms, with reservations of about 50 ms.
That case now passes, and the expected failure uses 1 ms.
