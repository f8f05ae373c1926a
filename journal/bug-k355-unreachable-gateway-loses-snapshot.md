# K355: the transactions of an unreachable gateway got 72000

**Found by** the fixer of [K190](bug-k190-paused-gateway-loses-snapshot.md), a model, who documented it as a limit.

**Symptom.** A gateway was frozen for longer than `worker-down-seconds` and the history retention, and connections to its port timed out. Its read-only transaction then got 72000,
although release 0.3.0 promised it 30 minutes.

**Cause.** The controller took any failed probe as proof that the process had ended.

**Fix.** Only a refused connection, or draining the node, ends its hold early. A firewall or tunnel that refuses connections still looks like a host without the process.

**Cost.** After the loss of a gateway's host, workers keep up to 30 minutes of row versions. That repeats after each change of leader until the node is drained.

**Tests.** `PortProbeTest` and `ClusterControllerTest.keepsNoHistoryForADrainedGateway`.
