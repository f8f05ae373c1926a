# K550: a batch caught up on every change of its table

**Found by** the run at full scale, and reproduced by the independent tester of limits, a model. An upsert of 9,000 keys that committed after 60,000 unrelated insertions caught up on all 60,000. Under ingest such batches never committed.

**Cause.** Five layers each gave up on keys at their own size: `ScanNode` and `KeyLookup` at 1,024, `ClusterSource` at 16,384 keys of an index, `ReadSet` at 16,384, and `JoinRightState` at 4,096 to 65,536. The last one first tried to read the whole right input, and that attempt stayed in the read set even when it was abandoned.

**Fix.** See [the design](catch-up-by-keys.md).

**Cost.** A large catch-up takes a round trip more, for an estimate of the number of changes. A write that joins up to a million keys to a small table looks them all up, where it used to read that table once.

**Tests.** `CatchUpWorkTest` counts the work. `CommitSimulationTest.batchesOfKeysAreSerializable`, `DataflowPropertyTest` and `KeySummaryTest` check that no change is missed. The planted bugs are `keys-*.patch`.
