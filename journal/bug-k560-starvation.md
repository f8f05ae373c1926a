# K560: starvation on saturated cores, and behind locks

**Found by** the history checker and the developers of the locks, who are models.

## An exclusive advisory lock beside shared ones

**Cause.** A request that fitted the holders passed every waiter.

**Fix.** A shared request waits behind an older exclusive waiter, which keeps its position between the repetitions of its request. It passes if that waiter depends on its session,
and a new wait that closes such a cycle resumes it at once. So the queue adds no deadlock error.

**Cost.** The waiter of a dead gateway keeps shared requests out for 9 s, as a dead holder does.

## A claim in one statement beside `SKIP LOCKED` consumers

**Symptom.** It made 4 claims beside 1,465.

**Cause.** It may not skip, so it waited for the first row. That row was deleted when its lock ended, and the next one was locked already.

**Fix.** From its second wait on, it also locks the first available rows. The consumers skip those, so they become the first rows once the jobs before them are done. Its result still depends on no lock.

**Failed attempt.** Claims of several rows then deadlocked with each other, because they hold rows out of order. No result depends on those locks, so a claim now releases them after a deadlock and tries again.
That also ends the false deadlocks of split pipelines of claims.

**Cost.** A transaction that holds an earlier row and then waits for such a later one can get a deadlock error.

## Pipelines on saturated cores

**Wrong guess.** We expected catch-ups to outlast their reservations of rows. A trace of every round over 4 s showed that the small pipelines instead lost three races with DDL before they reserved the catalog,
and planned all their statements again for 1 to 3 s each time. Stages also lost their reservations meanwhile, because a response about the catalog did not renew them.

**Fix.** A round that has taken 250 ms reserves the catalog at its first outdated request. DDL that has taken as long yields only to older holders. Such a response renews a stage.

**Failed attempt.** With a first timeout of 5 s and no rank for DDL, DDL starved instead.

The history checker with kills and pauses, for 100 s, with three nodes on three cores of a busy machine. One run each, at different loads of that machine:

| | Before | The failed attempt | After |
|---|---|---|---|
| Atomic pipelines, p90 and longest, s | 4.7, timeout | 2.1, 16 | 2.2, 9.8 |
| Split pipelines | 3.9, timeout | 2.0, 13 | 2.0, 18 |
| DDL | 4.9, 14 | 12, timeout | 5.6, 16 |
| Sweeps that reached the timeout of 20 s | 9 of 29 | 8 of 46 | 7 of 31 |
| Verdict | A sweep starved | Verified | A sweep starved |

**Tests.** `LockFairnessSimulationTest`, `CommitScenarioTest.slowWriteCommitsBesideContinuousDdl` and `SequencerTest.ddlThatHasWaitedYieldsOnlyToOlderHoldersOfTheCatalog`.

## Slow writes of the same rows

Sweeps of 12,000 rows took 5 to 11 s there for their first evaluation, and up to twice that to catch up on a competing sweep, although [such writes wait for each other](overlapping-writes.md).

**Causes.** Only a chunk or a commit request renewed the claim of a stage, which ends after 3 s. A slow scan fills no chunk in that time. A waiter also gave up after 10 s.

**Fix.** A write whose scan advances renews its claim each second. A waiter with the same plan and parameters waits for up to 2 minutes, because it could not end sooner beside the other.

**Failed attempt.** With only the longer wait, the test still failed, which revealed the first cause.

**Cost.** One small request each second for a large write.

**Test.** `SlowSweepTest.executionsOfOneUpdateStageTheirRowsOnce`.

## Open

Different statements still stop waiting after 10 s, and stage their common rows twice: `SlowSweepTest.differentUpdatesOfTheSameRowsStageThemOnce` is expected to fail. Their first rows do not tell whether the waiter is far smaller,
and for such a one a longer wait would be a lock. Recovery after a power loss on saturated cores was not worked on, and has no test.
