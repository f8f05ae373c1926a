# K254: a gateway that was paused during force-rejoin committed with its old caches

**Found by** the independent tester of operations, a model.

**Symptom.** The leader had the same address after the override. The resumed gateway stored identity values of a lost block, which were then handed out again.

**Cause.** The gateway learned the new term from a probe or a heartbeat, and its commits could arrive first.

**Fix.** Each request to the sequencer carries the first term that its gateway has seen. The leader refuses it if an override lies in between.

**Rejected.** Probing again after a silence depends on a clock, and leaves a pause between the probe and the request.

**Test.** `SequencerServiceTest`.
