# A damaged Bloom filter hid rows

**Found by** the independent tester of durability, a model. After one sector of a run file was zeroed on a running node, look-ups missed
rows, and INSERTs of those keys replaced them on all replicas.

**Cause.** A run's Bloom filter and block index are read from the mapped file, but were verified only when it was opened.

**Fix.** While it opens a file, `VerifiedWords` computes a checksum of each 128 bytes of metadata, and every read of a word verifies its
group. The format is unchanged. A copy of the metadata in memory would cost 32 times as much heap, and data may be larger than memory.

**Sibling.** A worker that received a damaged copy discarded it and told nobody, so the source kept the damage until a read reached it. The
receiver now asks the source to verify that file, and the source then recovers as after a failed read. So it does if the file is missing.

**Cost.** Heap of 3% of the metadata, and a hash of 128 bytes for each word read. The time was not measured.

**Tests.** `RunDamageTest` overwrites each region of an open and of a closed file. `WorkerRecoveryTest.sourceOfADamagedCopyRepairsItself`.
