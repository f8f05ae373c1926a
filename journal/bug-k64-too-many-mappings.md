# A cluster with many small tables could not restart

**Found by** the independent tester of user reports, a model. With about 5,500 tables, indexes and key tables, every node aborted at its start.

**Cause.** A running node keeps small runs on its heap, but after a restart or a download it mapped each file, and passed Linux's default of
65,530 mappings.

**Fix.** A file of up to 4 KiB is copied to native memory, and so is one of up to 120 KiB once 8,192 such files are mapped. The heap's share for small
runs would have moved the limit without bounding it.

**Cost.** Those copies are memory outside the heap that the operating system cannot evict. The default limit still applies to larger runs, which
can reach it only beyond 6 GiB on one node.

**Test.** `RunContentsTest`.
