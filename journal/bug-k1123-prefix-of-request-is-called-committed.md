# K1123: the retry of a request that a driver had split was called committed

**Found by** the independent tester of clients, a model.

**Symptom.** An application raised an exception after 3 of the 10 INSERTs of a psycopg pipeline, so the driver sent Sync and those committed under the request id. The retry of all 10 got TM002, whose advice is to treat a retry as committed. Seven rows were lost.

**Cause.** `OutcomeReplay` gave one error for a write that differs and for a write after the last committed one. The hint of 0.5.0 had the opposite flaw, and repeated the three rows (K509).

**Fix.** If all committed writes have matched and another follows, the error is TM004, and its message names the first statement that has not run. A block with its own id keeps TM002, because only the client's COMMIT can have ended it.

The first version counted the committed writes instead, which was [K1181](bug-k1181-wrong-count-of-committed-writes.md), and left [K1180](bug-k1180-split-request-gets-tm001.md).

**Rejected unbuilt.** Committing the rest as the request's second transaction. An atomic pipeline would succeed although it was not one unit, and a look-up would count more transactions than the client has sent.

**What remains.** A look-up cannot know how many writes the client had, so it says `committed` for the prefix. The manual says so, and recommends the id inside BEGIN.

**Cost.** None measured; only a resubmission that differs takes this path.

**Tests.** `ResubmissionTest.neverReportsARequestAsCommittedThatADriverHasSplit` and `blockWithAFurtherWriteIsAnotherRequest`. The history checker now requires the TM004 for an appended write outside a block.
