# K423: a write by a long list of index keys takes tens of seconds

**Found by** the independent tester of the fix of [K421](bug-k421-look-up-of-long-list.md), a model. Release 0.3.0 is slower still.

**Symptom.** On 40,000 rows, `UPDATE ... WHERE a = ANY ($1)` with 200,000 values took 23 s or more through an index, on three nodes with four cores. Without the index it took 0.8 s. The results are right.

**Cause.** From thread dumps: every page receives, hashes and sorts the whole list, and looks each key up in its partitions. A write that workers evaluate sends a request for each partition.
A read with many matches has the same cost for each page of 256 KB.

**Failed attempt.** The gateway evaluated such a write, so that a request covers several partitions. In one run on three busy cores it took 15 s instead of 25 s, and beside a writer it still timed out after 25 s. The change was undone.

**Open.** A fix must divide the list among requests, also in catch-ups, or scan a partition that has fewer rows than the list has keys.

**Test.** An expected failure in `KnownKeyListIssuesTest`.
