# K741: an earlier release started on an empty disk, and waited for a leader for good

**Found by** the independent tester of the operator's tools, a model.

**Symptom.** After `raise-version`, a node of the earlier release with an empty disk kept running and reported that there is no leader. The manual's remedy for that message is `force-rejoin`. No log named the version.

**Cause.** Its peers refuse the connection at the preamble, before the heartbeat that would stop it, and neither side logged the reason.

**Fix.** A node logs why it refuses a connection, at most every 10 s. A node that the cluster has not accepted yet stops once most log replicas require a later version. Release 0.5.0 cannot be changed, so for it only its peers' logs tell.

**Rejected.** Stopping at the first refusal would let one machine with a wrong release stop every node that restarts. Stopping a node that serves would trust a preamble, which TLS does not cover.

**Test.** `LaterReleaseTest`, with sockets that answer as a later release.
