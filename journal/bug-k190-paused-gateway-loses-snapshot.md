# K190: a gateway pause of 13 s failed its long transactions with 72000

**Found by** the independent tester of faults, a model.

**Symptom.** A read-only transaction that was older than the history retention got 72000 after its gateway had been paused.

**Cause.** The controller ignored the hold of a gateway after 10 s of silence, and a new leader waited only that long for its first report.

**Fix.** The hold lasts until the node counts as down, after `worker-down-seconds`.

**Rejected.** Keeping the hold for the full 30 minutes. The controller cannot tell a pause from a crash, so every lost gateway would make all workers retain 30 minutes of row versions.
A pause beyond `worker-down-seconds` therefore still ends such a transaction.

**Cost.** After the loss of a gateway, history is discarded up to 50 s later.

**Test.** `ClusterControllerTest.keepsHistoryForASilentGatewayUntilItIsDown`.
