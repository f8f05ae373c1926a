# K210: a cancelled OpenStage left an empty stage

Found by a fixer of transactions, a model, while reading the code.

- **Symptom.** After a cancel, a timeout or a leader change during `OpenStage`, the stage stayed in the cluster state until its gateway stopped. No client sees it, but each chunk copies the map of all stages.
- **Cause.** The gateway never received the id that it would have dropped, and the controller kept every stage of a live gateway.
- **Fix.** Heartbeats list the stages in use, and the controller drops any other after 10 s. Dropping the stage when the late response arrives was rejected, because that response can be lost.
- **Test.** `ClusterControllerTest.dropsTheStageWhoseIdALiveGatewayNeverReceived`, which fails if a heartbeat renews all stages of its gateway.
