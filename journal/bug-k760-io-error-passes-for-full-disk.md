# K760: an I/O error on a nearly full disk passed for a full disk

**Found by** an independent tester, a model, by reading the code.

**Symptom.** With less than the margin free, a worker whose write failed with EIO reported a full disk and retried, where it should stop.

**Cause.** Java has no error numbers, so `DiskSpace.runMetadataWrite` judged by the free space alone.

**Fix.** It also requires the text that `strerror` gives for ENOSPC or EDQUOT in this process, which is what the JDK puts into the exception in any language.

**Cost.** None. `TestVolume` still counts a file in the place of a directory as a lack of space, because no test can make `mkdir` fail with ENOSPC.

**Test.** `DiskSpaceTest`, which gets a real ENOSPC from `/dev/full`.
