# K724: a new log leader gave a slot to a second stream

Found by the independent tester of the clients, a model.

- **Symptom.** During a rolling restart, a standby consumer got a slot that was in use. Both received the same transactions, and the healthy one then got 55006.
- **Cause.** Leases are in the leader's memory, and a new leader had none until their next renewal.
- **Fix.** A new leader reserves each streamed slot for one lease timeout, or until its owner renews or releases it. A start, a drop or an advance waits meanwhile.
- **Cost.** After a failover or a restart, those wait up to 5 s if the slot has no stream. `active` is still false until the renewal.
- **Test.** `SlotControllerTest.newLeaderKeepsAStreamedSlotForItsOwner`.
