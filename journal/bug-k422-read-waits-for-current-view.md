# K422: a read of a join view waited 30 s although maintenance was current

**Found by** the independent tester of the core, a model. It did not show on 0.3.0, which has the same loop.

**Symptom.** A view aggregated a left join of 20 depots with 200,000 rows, and one session kept updating the depots. With a heap of 1 GiB, a read took 30 s, and the definition 0.3 s.

**Cause.** When its corrections exceed a budget, a reader waits for the next progress timestamp and tries again. It kept doing so after maintenance had passed its own timestamp, so each attempt corrected backward
over a longer span. The budget of rows grew until it overflowed, but that of bytes was fixed.

**Fix.** The first progress at or after the read's timestamp gets one attempt, without a budget of rows. If that exceeds the bytes, the reader evaluates the definition. The longest reads of two runs took 1.5 and 3.9 s.

**Test.** `ViewStorageTest.readDoesNotWaitForMaintenanceThatHasPassedItsTimestamp`.
