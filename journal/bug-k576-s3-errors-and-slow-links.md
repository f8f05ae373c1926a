# K576: brief S3 errors discarded a base backup, and a slow link failed every restore

**Found by** the independent tester of the design, a model.

**Symptom.** If the server refused one upload in eight for 5 s, no base backup completed. Below about 36 Mbit/s, `backup export` and `restore --until` failed although data kept arriving.

**Cause.** `S3Store` kept the SDK's three attempts, after which `BaseArchiver` deletes all parts. Its timeout of 30 s covered the whole body of each of eight parallel downloads.

**Fix.** A request has nine attempts over 6 to 12 s. A download fails after 30 s without a byte, or after an hour.

**Cost.** A wrong address is reported that much later. Errors that last longer still restart the base backup.

**Test.** `S3StoreTest`. The slow link has none, because it takes minutes; it was checked by hand at 16 Mbit/s.
