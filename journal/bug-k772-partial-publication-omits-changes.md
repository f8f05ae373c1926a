# K772: a publication of only some operations omitted changes

**Found** as the remainder of K514, by the model that fixed it.

| Symptom | Cause |
|---|---|
| Past 500,000 rows or 64 MiB, an update before a deletion of its row was not sent, nor an identical reloaded row | The changes of each statement were no longer in memory, and the net change hid them |
| `publish = 'update'` omitted a changed primary key, and `insert, update` got only an insertion | The log had a deletion and an insertion, and nothing linked them |

**Fix,** from cluster version 6. Such a transaction also logs the operations of its statements (`StatementOperations`), and a marker makes streams of only some operations send those. Streams of all operations are unchanged.

- A statement that releases its updates stages each once more as a *half*, under its own index and a hash of the key. The stage brings the halves of a key together, and the worker sums them when it reads.
  A correction of a catch-up is just another half, so a retry of the commit stages nothing again.
- A changed key makes the transaction staged, also in the sequencer, whose fold then gives up. The moves stay in memory, and are sent from the free end of each chain. A cycle has no such end, and stays one update for each key.

| Rejected | Why |
|---|---|
| Spilling the updates, and sorting them at the commit | Each retry would stage them all again, so a contended transaction might never commit |
| Replacing the net changes for every stream | The order of a hash breaks unique keys at a consumer of all operations |
| Moves in the order of the hash | After `SET id = id + 1`, a consumer that deletes the old key of each update would lose rows |
| Halves for every large write | A sweep that is alone in its transaction and keeps the keys needs none, nor does an operation that nobody selects. `PossibleWrites` reads that from the plan |

**Wrong guess.** The first tests filled the memory with another table. That statement was released before the limit, so the published one stayed in memory, and no half was written.

**Cost.** Only for tables in such a publication. A write that logs halves is logged twice, into one partition, and its gateway evaluates it instead of the workers. An UPDATE of a primary key is staged, and gets 53200
if its old and new rows exceed the statement's memory and such a publication has `update` (K934). None of this was timed.

**Remaining.** Within a released statement, the order ignores unique keys. A deletion and an insertion of one key within one statement are an update. A publication that is created or altered after a write has released
its updates gets that write's net changes.

**Tests.** `PartialPublicationTest` and `OperationRowsTest`. See [the design](statement-changes-in-the-feed.md).
