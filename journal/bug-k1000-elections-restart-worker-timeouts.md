# K1000: frequent elections stopped truncation and repair

**Found by** the independent tester of the log's replicas, a model, by reading. `SimulatedController` confirmed it.

**Symptom.** With an election every 5 s, a worker that was down or made no progress kept its partitions, and the log was not truncated.

**Cause.** Each new leader started `worker-down-seconds` and the stall timeout anew.

**Fix.** The answer to each heartbeat lists how long the absent nodes have been silent, from cluster version 0.6. A new leader continues those times, once a node has had 2 s to find it. The time without a leader does not count.
A controller also keeps what it has seen of the checkpoints in its earlier terms, unless that is older than the timeout. Those observations are relative to other replicas, so a gap does not falsify them.

Adding up only a replica's own terms was rejected unbuilt: it cannot know whether the node returned under another leader.

**Limits.** Terms of under 2 s count nobody as down. A stall is noticed only by a replica that leads again within `worker-down-seconds`, or for long enough. The history is not discarded in terms of under 10 s.

**Test.** `StalledWorkerTest.replacesAWorkerThatHangsOrIsDownDuringFrequentElections`. The planted bugs are `control-silence-restarts` and `control-stall-restarts`.
