# K190: a gateway pause of 13 s failed its long transactions with 72000

**Found by** the independent tester of faults, a model.

**Symptom.** A read-only transaction that was older than the history retention got 72000 after its gateway had been paused.

**Cause.** The controller ignored the hold of a gateway after 10 s of silence, and a new leader waited only that long for its first report.

**Fix.** The hold lasts until the node counts as down, after `worker-down-seconds`. A longer pause then still gave 72000, so the controller now probes the port of such a
gateway every 10 s (`PausedNodes`). The host of a paused process accepts the connection, and the hold stays for its 30 minutes.

**Rejected.** Keeping the hold of an unreachable gateway too. A frozen or cut-off host looks like a lost one, so every lost host would make all workers retain 30 minutes of row versions.
The fix of [K355](bug-k355-unreachable-gateway-loses-snapshot.md) accepts that cost.

**Cost.** After the loss of a gateway, history is discarded up to 50 s later. A paused gateway retains up to 30 minutes of history, even without an open transaction.

**Test.** `ClusterControllerTest.keepsHistoryForASilentGatewayUntilItIsDown` and `keepsHistoryForAPausedGatewayUntilItIsKilledOrTheLimit`.
