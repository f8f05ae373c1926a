# A worker exits when a directory does not fit

Found by an independent tester, a model, on ext4 file systems of 400 MiB that another file kept full.

**Problem.** A worker without space should close its replicas and wait. It exited with status 70 instead, once a copy had replaced an obsolete checkpoint and the replica's
directory had to be created again. On ext4 a directory needs a block. The earlier tests ran on tmpfs, under a quota, or with a library that fails only `write`, where it needs none.
By reading, the same held for the files of a copy, and for the topology, which a full worker must store precisely when its partitions move away.

**Fix.** These writes go through `DiskSpace.runMetadataWrite`, and are repeated later. They ignore the worker's floor: refusing the topology below it would keep the worker from deleting the replicas that it has lost.

**Left as it is.** A rename, or the link of a retained manifest, can need a new directory block too, and still stops the node. So does the log: of 9 exits, 7 were for its snapshot and 2 for an append.
Skipping the snapshot would only postpone the exit, because segments are recycled behind it.

**A second find.** A new node refused to start with "holds data but no identity file" if `log/` or `worker/` was an empty mount point or link, so separate disks could be set up only
after the first start. Directories with nothing but `lost+found` now count as absent.
