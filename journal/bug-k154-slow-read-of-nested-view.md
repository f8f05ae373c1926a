# K154: a read of a deeply nested view takes seconds after small writes

**Found by** the independent tester of views, a model.

**Symptom.** After six writes to tables of under 10 rows, a read of a materialized view with windows, full joins and a correlated subquery over another view takes about 5 s.
Its definition takes at most 0.1 s. Release 0.3.0 has it too.

`RandomStatementTest` with `-Dsql.firstSeed=1237 -Dsql.seedCount=1` is a worse case: three nested views with over 270 stored copies, on tables of under 30 rows. On three nodes that shared five busy cores,
reads took 15 and 24 s. Two minutes after the last write the maintainers still used three cores, and about 100 copies a second changed their gateway, probably because heartbeats were late.

**Cause.** From thread dumps: `MaintainedFragmentReader` corrects a lagging hidden table by computing the change of its definition without state. Each join and each
group evaluates its inputs again at both timestamps, from the base tables, so the reads multiply with each level, for maintainers too. The correction's budget counts only rows.

**Failed attempt.** A budget of 512 reads, after which the reader evaluated the definition. Four reads after writes took 1.1, 1.1, 0.2 and 1.9 s instead of 9.1, 2.3, 2.2 and 1.1 s
(one run on three busy cores). The test still failed, and a large view would have paid for a second evaluation, so the change was undone.

**Open.** The answers are right. A fix must evaluate equal subplans once, in readers and in maintainers.

**Test.** An expected failure in `KnownViewIssuesTest`.
