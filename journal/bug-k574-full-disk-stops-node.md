# K574: one full disk makes its node exit

**Open.** No fix has been tried.

**Found by** the independent tester of the log's replicas, a model, and the independent tester who followed up earlier suspicions, a model.

**Symptom.** A node whose disk is smaller than the others', or is filled by other files, exits with status 70, and again after each restart.

**Suspected cause,** from reading the code. Writes are admitted if a majority has room, and the outvoted worker leaves the log replica on its disk too little. The log reserves no space, and halts on ENOSPC as on any failed write.

**Expected failure.** `KnownClusterIssuesTest.nodeKeepsRunningWithoutSpaceForTheSnapshotOfItsLog`, which sends the snapshot to `/dev/full`. A really small disk needs a mount, which the tests may not have.
