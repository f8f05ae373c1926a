# K576: brief S3 errors discarded a base backup, and a slow link failed every restore

**Found by** the independent tester of the design, a model.

**Symptom.** If the server refused one upload in eight for 5 s, no base backup completed. Below about 36 Mbit/s, `backup export` and `restore --until` failed although data kept arriving.

**Cause.** `S3Store` kept the SDK's three attempts, after which `BaseArchiver` deletes all parts. Its timeout of 30 s covered the whole body of each of eight parallel downloads.

**Fix.** A request has nine attempts over 6 to 12 s. A download fails after 30 s without a byte, or after an hour.

**Later.** An upload had the same 30 s for its whole body, and now gets one more second for each 64 KiB. A silent request is repeated after 12 s, because the controller replaces an archiver after 20 s, which
discards its base backup. Uploads carry `Content-MD5`, which S3 documents as required with Object Lock; no such bucket was tried.

**Cost.** A server that needs over 12 s to start each answer cannot be used. A wrong address is reported 6 to 12 s later. Errors that last longer still restart the base backup.

**Test.** `S3StoreTest`. The slow link has none, because it takes minutes; it was checked by hand at 16 Mbit/s.
