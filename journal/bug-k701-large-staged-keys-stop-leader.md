# K701: staged commits of large keys exhausted the leader's heap

**Found by** the independent tester of the core, a model. One session inserted and deleted rows with a primary key of 3.9 MB, and the leader ran out of memory within 140 statements.

**Cause.** The tail kept the whole least and greatest key of the last 64 staged commits of each table, also of dropped tables, and counted none of them.

**Fix.** `StagedCommits` truncates both bounds to 256 bytes, and keeps at most 4,096 commits of all tables together.

**Cost.** Keys that share their first 256 bytes are told apart only by their hashes.

**Tests.** `HashedKeysTest.largeKeysOfManyTablesTakeBoundedMemory` and `truncatedBoundsContainTheirKeys`.
