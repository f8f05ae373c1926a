# K406: an upsert that changes its key stopped a node

**Found by** the fixer of sessions, a model, from a lead in the journal of K235.

**Symptom.** `INSERT ... SELECT ... ON CONFLICT (id) DO UPDATE SET id = ...` of 1.2 million narrow rows stopped a node with a heap of 1 GiB. 1 million rows completed, and 1.4 million got 53200.

**Cause.** One function receives all proposed rows as an array, which counts. It built two sets of encoded keys and a list of all results beside it, which did not.

**Fix.** The sets hold row numbers, and the results are created on demand. 1.2 million rows now complete, and 1.3 million get 53200.

**Not changed.** The array does not spill, so the statement's memory limits its size, as in 0.3.0.

**Cost.** A key is encoded for each comparison. 1 million rows took no longer than before.

**Test.** `SkippedConflictsTest.upsertThatChangesItsKeyStopsNoNode`.
