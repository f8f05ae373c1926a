# K257: idle cursors made small writes inside BEGIN fail

**Found by** the independent tester of the fixes to memory, a model. The fixes of K75 and K232 caused it.

**Symptom.** Beside 200 idle cursors of 400 KB, or 30 of 1 MB, an INSERT of 600 KB got 53000 at once. Release 0.3.0 ran it.

**Cause.** Such cursors count as stalled work, which filled the share of open transactions. The refused write never waited, so no cursor was ended for it.

**Fix.** That share leaves stalled work out.

**Test.** `MemoryPoolTest.stalledWorkDoesNotTakeTheShareOfOpenTransactions`.
