# K934: a large UPDATE of primary keys got 53200 beside a partial publication

**Found by** the independent tester of the fix of K772, a model. No release had it.

**Symptom.** With `publish = 'insert'` on the table, `SET id = id + 2000000` on two million rows failed on an idle node.

**Cause.** `StatementOperations` kept both rows of each changed key in memory, to order the updates at the commit.

**Fix, in part.** If no publication of only some operations has `update`, no stream needs that order. A statement that has released its updates then frees each move at once, and stages the halves that cancel it.
If such a publication gains `update` before the commit, it gets the net changes.

**What remains.** With `update`, the order of a chain of keys depends on all moves, so they stay in memory. Spilling them needs an external sort along the chains, which was not attempted.
Dropping them would silently omit updates again (K772), which is worse than the error.

**Cost.** One look-up for each changed key.

**Tests.** `PartialPublicationTest.unpublishedKeyChangesDoNotStayInMemory` and `transactionWithUnpublishedKeyChangesSendsOnlyItsOtherOperations`. `publishedKeyChangesDoNotStayInMemory` shows what remains.
