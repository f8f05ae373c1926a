# K154: a read of a deeply nested view takes seconds after small writes

**Found by** the independent tester of views, a model.

**Symptom.** After six writes to tables of under 10 rows, a read of a materialized view with windows, full joins and a correlated subquery over another view takes about 5 s.
Its definition takes at most 0.1 s. Release 0.3.0 has it too.

`RandomStatementTest` with `-Dsql.firstSeed=1237 -Dsql.seedCount=1` is a worse case: three nested views with over 270 stored copies, on tables of under 30 rows. On three nodes that shared five busy cores,
reads took 15 and 24 s. Two minutes after the last write the maintainers still used three cores, and about 100 copies a second changed their gateway, probably because heartbeats were late.

**Cause.** From thread dumps: `MaintainedFragmentReader` corrects a lagging hidden table by computing the change of its definition without state. Each join and each
group evaluates its inputs again at both timestamps, from the base tables, so the reads multiply with each level, for maintainers too. The correction's budget counts only rows.

**Fix, in part.** `CachingSource` keeps up to 4 MiB of the small results that one correction or maintenance step reads. A query whose correction takes over 512 reads evaluates the definition, if that
reads at most 20,000 rows. Neither change is enough alone: with only the cache, evaluation still took seconds, and in an earlier attempt with only the budget, maintainers kept the cores busy.

| One node on three busy cores, one run each | Before | With the cache | With both |
|---|---|---|---|
| Five reads after writes | 2.0 to 8.5 s | 1.0 to 4.9 s | 0.1 to 0.5 s |
| Reads of workers during each, with those of maintainers | 211,000 to 316,000 | 21,000 to 32,000 | 3,500 to 7,200 |

**Cost.** A query of such a view over larger inputs wastes 512 reads and 20,000 rows.

**Open.** The answers are right. With 25,000 more rows in one input, reads still took 11 s or timed out after 20 s, and the definition at most 0.8 s. Corrections that readers by key share have no such budget.
A full fix must evaluate equal subplans once. They are separate copies in the compiled plan, so a cache by operator would not find them.

Since [look-ups](look-ups.md), that case took 2.2 s on a cold node, and 0.39, 0.07 and 0.14 s after other small writes on a warm one, where the definition took 0.03 s. The maintainers still examined 2 to 4 million rows for five written ones.
Letting corrections and the definition take turns with fourfold budgets changed nothing in two shapes of `ViewStorageTest`, and was not kept.

## Equal parts are stored once

That view had 68 fragments, of which 13 were distinct, because full joins and correlated subqueries copy their inputs. `FragmentPlanner` now gives equal parts one fragment. Existing views keep theirs.
The figures cover six small writes, a read and 3 s of maintenance, on one node and busy cores, three times from a cold start:

| | Thousands of worker reads | Millions of rows | The read, s |
|---|---|---|---|
| Before | 40, 39, 39 | 3.0, 2.8, 2.8 | 2.5, 0.2, 0.7 |
| Failed: the definition may read 64 times the rows | 36, 48, 39 | 2.5, 3.1, 2.8 | 0.9, 1.4, 1.1 |
| Failed: `CachingSource` is 64 times as large | 27, 31, 31 | 1.9, 2.2, 2.6 | 2.1, 2.0, 1.1 |
| Failed: both, and the definition uses that cache | 32, 30, 27 | 2.6, 2.5, 2.0 | 2.2, 1.0, 0.6 |
| **Shared fragments** | 26, 20, 20 | 2.8, 2.3, 2.3 | 1.7, 0.4, 0.4 |

The definition took 0.4 to 0.6 s on the cold node. The rows are still about 90 scans of the large table. Each scan of a fragment is still compiled and corrected by itself.

**Tests.** `ViewStorageTest.readOfANestedViewOverFewRowsDoesNotRepeatItsReadsAtEachLevel` and `equalPartsOfAViewShareOneFragment`. The expected failure in `KnownViewIssuesTest` counts the rows.

The equal parts are shared only from cluster version 0.6, because no test has run such a view on nodes of 0.5.0.
