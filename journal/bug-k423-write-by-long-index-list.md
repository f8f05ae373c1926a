# K423: a write by a long list of index keys takes tens of seconds

**Found by** the independent tester of the fix of [K421](bug-k421-look-up-of-long-list.md), a model. Release 0.3.0 is slower still.

**Symptom.** On 40,000 rows, `UPDATE ... WHERE a = ANY ($1)` with 200,000 values took 23 s or more through an index, on three nodes with four cores. Without the index it took 0.8 s. The results are right.

**Cause.** From thread dumps: every page receives, hashes and sorts the whole list, and looks each key up in its partitions. A write that workers evaluate sends a request for each partition.
A read with many matches has the same cost for each page of 256 KB.

**Failed attempt.** The gateway evaluated such a write, so that a request covers several partitions. In one run on three busy cores it took 15 s instead of 25 s, and beside a writer it still timed out after 25 s. The change was undone.

**Fix, in part.** A partition with at most four rows for each of 1,024 or more keys is scanned, and the keys are neither sorted nor sought. On one node
with four cores, one run each and 200,000 values, the UPDATE took 2.2 s instead of 5.1 on 40,000 rows, and 5.2 s instead of 6.6 on 2 million.
The earlier figures are from a build before several other changes. With 30,000 values on 2 million rows, which still uses the index, it took 0.8 to 1.1 s
against 0.5 s. Three nodes were not measured again.

Half of the workers' time in that case went to choosing paths, mostly to sorting the list again for each request and page. The gateway now sorts it once, which lowered the CPU time by 35%. The medians of 12 executions were
0.97 s before and 0.65 s after, and those of 0.4.0 in the same two series 0.76 and 0.55 s.

**Open.** Every page still receives and hashes the whole list. A profile on 2 million rows shows most of the time in scans, in both the look-up pool and the
pool for writes, and a read of changes still sorts the keys. A full fix must divide the list among requests, also in catch-ups.

**Tests.** `KeyListReadTest`, and an expected failure in `KnownKeyListIssuesTest`, which now passes on an idle machine.
