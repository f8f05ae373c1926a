# K1160: a slow upload timed out in every attempt

**Found by** the independent tester of the fix of [K576](bug-k576-s3-errors-and-slow-links.md), a model. It was a regression of that fix, and no release had it.

**Symptom.** A server read 128 KiB/s. A segment of 2.4 MB was sent nine times, and the archive never passed it.

**Cause.** The socket timeout of 12 s starts when the socket has buffered the last byte, and its buffer took longer than that to drain.

**Fix.** Uploads of over 128 KiB use a second client, whose timeout adds the 64 s that 4 MiB need at the minimum rate. A smaller buffer was rejected, because it limits the rate to a distant bucket.

**Cost.** A large upload that hangs is repeated after 30 to 76 s. If it is a segment, another node takes the archive over meanwhile.

**Test.** `S3StoreTest.largeUploadWaitsLongerForItsAnswer`.
