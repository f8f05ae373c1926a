# K827: a stream kept whole unique keys outside the memory pool

Found by the independent tester of the change feed's fixes, a model. The fix of K514 had introduced it.

**Symptom.** With a unique index on `rpad(code, 100000)`, streaming one UPDATE of 2,600 small rows exhausted a gateway's heap of 512 MiB.

**Cause.** To order the updates, `BufferedTransaction` kept the old and the new value of each key. `FeedReader` counted a constant for each update, whatever the size and number of its keys.

**Fix.** `UniqueKeys.Transfer` has a 128-bit hash of each value, also when a commit orders a statement's changes. `FeedReader` counts a constant for each unique key of the table.

**Cost.** One hash for each value, which was not timed. A collision could only misorder or split an update.

**Test.** `UniqueKeysTest` checks the size of the values. No test checks the count for each key.
