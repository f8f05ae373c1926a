# K423: a write by a long list of index keys takes tens of seconds

**Found by** the independent tester of the fix of [K421](bug-k421-look-up-of-long-list.md), a model. Release 0.3.0 is slower still.

**Symptom.** On 40,000 rows, `UPDATE ... WHERE a = ANY ($1)` with 200,000 values took 23 s or more through an index, on three nodes with four cores. Without the index it took 0.8 s. The results are right.

**Cause.** Every page of every partition received and hashed the whole list, three times: in the condition, in the filter and in the write that the worker evaluates. Decoding and the garbage collector took over half of the time.

**Failed attempt.** The gateway evaluated such a write, so that a request covers several partitions. In one run on three busy cores it took 15 s instead of 25 s, and beside a writer it still timed out after 25 s.

**Fix.** First, a partition with at most four rows for each of 1,024 or more keys is scanned. The gateway also sorts the list once, instead of each page, which lowered the CPU time of an UPDATE with 30,000 values
by 35%: the medians of 12 executions were 0.97 s before and 0.65 s after, and those of 0.4.0 in the same two series 0.76 and 0.55 s.

Then `LongKeyList` divided a list of over 16,384 keys into reads of 8,192, and removed it from the filter and
the write. A catch-up reads the table's changes and selects them on the gateway. Dividing without simplifying the write made the first UPDATE below slower, at 7.2 to 7.8 s.

| 200,000 values; CPU seconds of three nodes on four busy cores, three warm runs each, not alternating | Before dividing | After |
|---|---|---|
| UPDATE, 40,000 rows | 5.1, 6.5, 5.4 | 2.8, 2.9, 2.6 |
| SELECT | 1.8, 2.3, 1.2 | **2.2, 2.7, 2.1** |
| UPDATE, 1.5 million rows | 8.5, 13.6, 16.7 | 3.1, 3.3, 2.7 |
| SELECT | 6.5, 6.7, 4.8 | 1.9, 1.4, 2.2 |
| `count(*)` | 6.2, 8.7, 7.7 | 1.8, 1.9, 1.9 |

Each now takes 0.7 to 1.7 s. **Cost:** a small table is scanned once for each part, as is any table while its index is being built. Each partition still looks for every key.

**Tests.** `LongKeyListTest`, `LargeQueryTest.writesByALongListOfIndexKeysChangeExactlyItsRows` and `KeyListReadTest`.
