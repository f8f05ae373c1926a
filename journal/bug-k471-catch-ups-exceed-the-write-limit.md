# K471: catch-ups made a batch below the write limit fail with 54000

The remainder of [K78](bug-k78-false-write-limit.md), **found by** the independent tester of the record under faults, a model. 0.3.0 has it too.

**Symptom.** An atomic batch of a joined UPDATE of 100,000 rows and a point write got 54000 or 53200 in 3 of 3 runs, while another session updated the joined rows. Both codes tell a client not to retry.

**Cause.** A staged statement keeps its updates while later statements may read them. Each catch-up appended its corrections, and those that cancelled each other stayed until they exceeded the statement's memory.

**Fix.** Before a catch-up, a statement consolidates its updates if a third of them are new corrections, and the index of the partial passes is built again. Updates that differ in whether their key is new stay apart,
because the gateway must keep checking those keys. The tester's batch then committed in 3 of 3 runs, in 15 to 22 s on a busy machine.

That was not enough for 220,000 rows on a heap of 1 GiB, where the corrections of a single catch-up exceed the memory. A limit that is exceeded during a catch-up now gives 40001. If the data has grown past the limit, the retry reports that.

**Cost.** The consolidation takes time in proportion to the transaction, which the corrections before it have amortized.

**Tests.** `LiveTransactionPropertyTest.stagedWriteFreesTheUpdatesThatCorrectionsCancel` and `LargeCatchUpTest`. Both failed without the fix.
