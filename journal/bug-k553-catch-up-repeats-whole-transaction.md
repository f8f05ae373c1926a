# K553: each catch-up repeated work for the whole transaction

**Found by** the independent testers of constraints and of bulk writes, both models. Beside a few single-row writers, these never committed: 100,000 rows under a deferred foreign key, 30,000 single-row DELETEs with a cascade, and a load of 250 tables.

## Causes and fixes

| What | Cause | Fix |
|---|---|---|
| Statements | Each one made its own synchronous reads of changes, one for each join and foreign key | `AffectedStatements` advances a statement once over no changes, and `ChangeSubscriptions` indexes the reads that it makes by key or range. A catch-up reads once for each table and index, and advances only the statements that a committed change or an earlier correction selects. Those take their changes from memory |
| Deferred keys | `DeferredChecks` was built again in each pass and read every parent, so the pass also needed all own changes | A merged `LinkCheck` follows the corrections of the statements' checks, and advances its counts as they do. The partial pass now applies |
| Tables | The stage was validated table after table, in all partitions, and each request sorted the chunks of all tables | With more than 8 tables, one round of `FIND_CHANGED_TABLES` precedes the catch-up, and reads and validations skip the others. Tables are validated concurrently, only where they have new keys, and a request sorts one table |

The subscriptions come from an advance and not from the read set, because an operator can track more than it has read, and a skipped change would corrupt it.

Many ranges of one index, or many different filters, are read as one wider range. That read stops after 64 changes for each subscriber, and they then read separately, so it costs at most twice as much as that.

## What failed

- **Leaving statements out of the index while memory is under pressure.** 30,000 statements are what causes that pressure on a heap of 1 GiB. The commit still got 40001 after 65 s, and with a higher threshold took 19 s. The index is now compact, 32 bytes and the key for each, and is bounded by an eighth of a statement's memory. That commit then took 4.3 s, on saturated cores.
- **A wider seeded test found another false 40001.** A failed write that collided with two rows of an earlier statement reported whichever came first, and a correction changed that order. `KeyChecker` now reports the least key.

## Cost

The first catch-up of several statements advances each once more, about 13 µs on a cold JVM. An attempt still describes every statement in its request, and a pass still loops over them. Below cluster version 0.6, unchanged tables are still read and validated, though concurrently.

## Tests

`CatchUpWorkTest` counts requests and rows. `StagedCatchUpTest`, `ForeignKeyCatchUpTest` and `LiveTransactionPropertyTest` compare with an evaluation from scratch. The planted bugs are `catch-up-*.patch`.
