# K741: an earlier release starts on an empty disk, and waits for a leader for good

**Open.** No fix has been tried.

**Found by** the independent tester of the operator's tools, a model.

**Symptom.** After `raise-version`, a node of the earlier release with an empty disk keeps running and reports that there is no leader. The manual's remedy for that message is `force-rejoin`. No log names the version.

**Suspected cause,** from reading the code. Its peers refuse the connection at the preamble, before the heartbeat that would stop it, and neither side logs the reason.

**Expected failure.** `KnownClusterIssuesTest.emptyNodeStopsIfTheLogReplicaRequiresALaterVersion`, with sockets that answer as a later release. Release 0.5.0 itself cannot be changed.
