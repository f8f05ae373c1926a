# K577: slots are invalidated without cause, and SUBSCRIBE cannot pass a rewrite

**Partly fixed.** The outbox and the rewrite are open, and no fix has been tried.

**Found by** the independent testers of the change feed and of whole applications, both models.

**Symptom.** The slot of an idle table is invalidated by the outbox of another publication. A slot that is created again under its name right after its invalidation is lost at once. After a rewrite of a published table, SUBSCRIBE through its slot gets 55000, also with a snapshot.

**Suspected cause,** from reading the code. Every slot holds all rows that a transaction inserted and deleted, whatever their table. Workers report held bytes by slot name, and the last report describes the dropped slot. The subscription is planned on the replacement table, which the slot did not hold at its confirmed timestamp.

**Fix of the name.** The controller ignores a report whose timestamp precedes the slot's position. `SlotControllerTest.recreatedSlotIsNotChargedForTheHistoryOfItsPredecessor` shows it.

**The outbox** needs a history for each table. Not charging the slot would leave those bytes on the disks without a limit.

**Expected failure.** `KnownTransactionIssuesTest.subscriptionThroughASlotPassesARewrite`. The outbox has no test.
