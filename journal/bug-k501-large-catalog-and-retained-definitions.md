# K501: a large catalog, or the definitions that a slot retains, stopped all nodes for good

**Found by** the independent testers of the design and of the change feed, both models.

**Symptom.** With heaps of 1 GiB, 60 MB of comments made nodes run out of memory. So did 290 ALTER PUBLICATION statements on wide tables beside a slot that was not confirmed. All nodes then failed at their restart too.
A catalog above 192 MiB halted the leader.

**Cause.** Limits counted objects and not bytes. Every role, every partition replica and every DDL statement of an open transaction also held its own decoded catalog, at ten times the encoded size.

**Fix.** See [the bounds of the cluster state](bounded-cluster-state.md).

**Cost.** A catalog has at most 16 MiB. Each DDL statement encodes it twice more, and each decoding hashes it twice.

**Tests.** `ClusterStateSimulationTest`, with the planted bugs `state-unbounded-catalog`, `state-unbounded-feed` and `state-discarded-counter-restarts`; `StateLimitsTest`; `LargeCatalogReplayTest`; `CodecTest`.
Two clusters of three nodes that 0.5.0 could not restart, one for each trigger, started on this release with the same heaps. The slot was invalidated, and the comments could be dropped.
