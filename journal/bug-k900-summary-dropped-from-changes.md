# K900: a correlated maximum missed concurrent insertions

**Found by** the independent tester of large writes, a model. No release had this: it came with the fix of [K554](bug-k554-write-of-grouped-maximum.md).

**Symptom.** An UPDATE of 3,000 rows from `(SELECT max(...) WHERE key = id)` committed stale maxima beside insertions, and got XX000 beside deletions.

**Cause.** When few of many keys have changed, `KeyChangeReader` builds the reduction again, and omitted its new summary. Workers then returned plain extremes, which the aggregate took for absent summaries.
The search for such places had left out the calls of the constructor, and the dataflow's tests have no `KeyChangeReader`.

**Fix.** The summary is kept. The only other place that builds a reduction from another, `LongKeyList`, had it. An additive row without summaries now fails the statement.

**Test.** `CatchUpWorkTest.summarizedMaximaByKeySeeConcurrentChanges`, which fails without the fix.
