# K551: staged batches with disjoint keys took quadratic time

**Found by** the independent tester of limits, a model. 120 concurrent batches of 8,300 random keys caught up on 59 million updates.

**Cause.** The tail knew only the least and the greatest key of a staged commit, so each commit gave all other batches a mismatch. Each of those then reserved its tables against younger stages, so they committed one at a time.

**Fix.** A staged commit carries the hashes of its primary and unique keys. The tail and both kinds of reservation compare them with the reads; see [the design](catch-up-by-keys.md). It takes effect at cluster version 0.6.

**Cost.** 8 bytes in the commit request for each key, in the stage and again in the read set, and the time to hash and sort them on the gateway. The leader keeps hashes up to a quarter of the tail's size, in addition to it.

**Tests.** `CatchUpWorkTest.concurrentBatchesOfInterleavedKeysNeitherRetryNorWait`, `HashedKeysTest` and `CommitSimulationTest.batchesOfKeysAreSerializable`.
