# A damaged block and a large DELETE stopped a node at its start

**Found by** the independent tester of durability, a model.

**How it showed.** A node with one flipped byte in a run stopped with status 70, often at several starts in a row, if a DELETE by reference had committed while it was down.

**Cause.** The sort that derived the referenced rows failed the replica and was cancelled, and the apply thread, which waited for it, treated that as fatal.

**Fix.** `OpenStages.commitStage` skips the commit of a replica that has failed, which is then recovered from a peer.

**Test.** `ReferencedChunkTest.damagedBlockOfTheReferencedRowsFailsOnlyTheReplica`.
