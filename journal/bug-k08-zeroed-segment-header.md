# A segment with a zeroed header was taken for a spare

**Found by** the independent tester of durability, a model. With the first sector of its newest segment zeroed, a sole log replica dropped
all entries of that segment without a message, and reused the file.

**Cause.** A zero header marks a spare file, and `SegmentRecovery` looked no further.

**Fix.** Recovery scans such a file for a valid record above the snapshot that starts a second or later batch, and then quarantines it.
Recycled files hold only entries below the snapshot. A first batch alone may have been torn by a crash, like any last batch.

**Cost.** A start reads the spare files, at most 256 MiB. The format is unchanged.

**Test.** `ReplicaStoreTest.detectsDamageOfAnySectorThatLosesEntries` overwrites each sector of each file.
