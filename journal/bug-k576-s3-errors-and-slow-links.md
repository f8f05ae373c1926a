# K576: brief S3 errors discard a base backup, and a slow link fails every restore

**Open.** No fix has been tried.

**Found by** the independent tester of the design, a model.

**Symptom.** If the server refuses one upload in eight for 5 s, no base backup completes. Below about 36 Mbit/s, `backup export` and `restore --until` fail although data keeps arriving.

**Suspected cause,** from reading the code. `S3Store` keeps the SDK's three attempts, after which `BaseArchiver` deletes all parts. Its timeout of 30 s covers the whole body of each of eight parallel downloads.

**Expected failure.** `KnownClusterIssuesTest.uploadToTheArchiveOutlastsBriefServerErrors`. The slow link has no test, because one attempt takes 30 s.
