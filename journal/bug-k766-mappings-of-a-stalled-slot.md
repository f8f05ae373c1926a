# A stalled slot kept one mapping for each checkpoint

**Found by** the independent tester of the change feed, a model, by reading. It was not seen on a cluster, where it takes at least 60 GB of history on one node with Linux's default of 65,530 mappings.

**Cause.** Layers of a history above 1 MiB were never merged, because they normally expire within a minute. A slot may hold them until its share of the disk is full.

**Fix.** The layers that are older than the history retention are merged once more, 16 at a time, into layers of at least 16 MiB. The [limit of the installation guide](../docs/installation.md) then lasts for
about 8 TB on a node, and the default for about 500 GB (computed, not measured).

**Cost.** Held history is rewritten once, if the disk has room, and is released in steps of 16 to 256 MiB for each table and partition.

**Test.** `ReplicaMemoryTest`.
