# K355: the transactions of an unreachable gateway got 72000

**Found by** the fixer of [K190](bug-k190-paused-gateway-loses-snapshot.md), a model, who documented it as a limit.

**Symptom.** A gateway was frozen for longer than `worker-down-seconds` and the history retention, and connections to its port timed out. Its read-only transaction then got 72000,
although release 0.3.0 promised it 30 minutes.

**Cause.** The controller took any failed probe as proof that the process had ended.

**Fix.** Only a refused connection, or draining the node, ends its hold early. A tunnel that was down still looked like a host without the process, so the leader no longer
probes a gateway that it reaches through `peer-routes`.

**Cost.** After the loss of a gateway's host, or the end of a gateway behind `peer-routes`, workers keep up to 30 minutes of row versions. That repeats after each change of leader until the node is drained.

**Remaining.** A firewall that rejects connections gives the same `ECONNREFUSED` as a host without the process, so no probe tells them apart. Only keeping the hold of every
silent gateway would cover it. We rejected that: each killed or stopped gateway would make all workers retain 30 minutes of row versions, and a full disk stops a node.

**Tests.** `PortProbeTest`, `ClusterControllerTest.keepsNoHistoryForADrainedGateway` and `RefusedGatewayTest`, whose `keepsItsSnapshotBehindARejectingFirewall` shows what remains.
