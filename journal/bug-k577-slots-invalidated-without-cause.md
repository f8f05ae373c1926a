# K577: slots are invalidated without cause, and SUBSCRIBE cannot pass a rewrite

**Found by** the independent testers of the change feed and of whole applications, both models.

**Symptom.** The slot of an idle table is invalidated by the outbox of another publication. A slot that is created again under its name right after its invalidation is lost at once. After a rewrite of a published table, SUBSCRIBE through its slot gets 55000, also with a snapshot.

**Cause.** Every slot holds all rows that a transaction inserted and deleted, whatever their table. Workers report held bytes by slot name, and the last report describes the dropped slot. The subscription is planned on the replacement table, which the slot did not hold at its confirmed timestamp.

**Fix of the name.** The controller ignores a report whose timestamp precedes the slot's position. `SlotControllerTest.recreatedSlotIsNotChargedForTheHistoryOfItsPredecessor` shows it.

**Fix of the outbox.** A worker scans each layer of `$statement_changes` that outlives the ordinary retention, and counts its bytes by table. A slot is charged for its own tables. Once no slot needs a
quarter of a layer, the layer is rewritten without those rows. A read checks the retention of each table that it selects.

| Rejected | Why |
|---|---|
| Not charging the slot | Those bytes would stay on the disks without a limit |
| A history for each table | A new format, and the changes of one transaction would lose their common order |
| Advancing the hold of a slot without such rows | An idle outbox has one unconfirmed transaction too |

That costs one scan of held history, and another after a merge or a restart. Until then `retained_bytes` omits the layer.

**Fix of the rewrite.** The subscription follows the rules for resuming: it gets 72000, and with `snapshot` it starts at the last DDL that has changed a name of its query. That also covers renames, after which even a snapshot failed.
Serving the old table up to the rewrite was rejected: the cluster keeps no definition to plan with, and a rewrite can change any value. Rows that were inserted and deleted before it are available only through logical replication.

**Tests.** `HeldStatementChangesTest` and `SlotSubscriptionTest.snapshotStartsAfterDdlThatTheSubscriptionCannotResumeAcross`. The planted bug is `slot-holds-other-outbox`.
