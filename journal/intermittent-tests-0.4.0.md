# Other seeds and saturated processors, before 0.4.0

A developer, a model, ran the unit suites with other seeds, and over 30 classes of system tests, on five cores that the runs saturated together.
Some test processes were also paused for up to 0.3 s at random. The simulations of `gateway` gave the same 4,357 event counts and
virtual times in two JVMs with 2 and 32 processors.

## Tests that depended on speed

| Test | Cause | Change |
|---|---|---|
| `LeaderClientTest`, `BacklogRecoveryTest` | Two of four runs of `log` had an election that no fault caused, which `LogCluster.commitEntries` did not expect | It requires a later term whose leader holds every acknowledged entry, and appends the rest, in at most three terms. `awaitConvergence` also waits for equal terms |
| `BacklogRecoveryTest` | It took the first leader for the leader throughout | It reads the entries after convergence. The truncation scenario starts again, at most twice, if another replica leads |
| `LargeValuesTest` | One of 30 concurrent sorts waited over 30 s for the worker, and got the documented 57P03 | That statement runs again alone, and must then give an accepted outcome |
| `MemoryBoundsTest` | The test of cached plans took 44 s in CI and 83 s here, with its setup, and its 200 rounds had 60 s in all | The timeout, which only ends a hang, applies to each round |

## Differences from PostgreSQL

`RandomStatementTest` ran seeds 1000 to 1237, and `ExpressionDifferentialTest` 30 times its trials.

| Case | Result |
|---|---|
| COPY input that ends with `\N\` | [K310](bug-k310-copy-null-before-trailing-backslash.md), fixed |
| Seed 1141 | PostgreSQL raises 21000 in rows of a `WITH` query that a later condition removes. Tidemark applies the condition first |
| Seed 1146 | The documented limit of 10,000 operators |
| Seed 1148 | PostgreSQL did not finish one query in several minutes |
| Seed 1237 | A severe case of [K154](bug-k154-slow-read-of-nested-view.md) |
| `date_trunc('day', 'infinity', 'Mars/Olympus')`, `'January-8, 1999'::date` | PostgreSQL refuses them, and Tidemark returns `infinity` and `1999-01-08`. Unchanged, because stored views and constraints may rely on it |

Followers can log `cannot fold a commit request` with `retracted twice` for a batch that inserts into a table without a primary key and
then updates it. `StandbyWarmUp` folds a copy of the request, which repeats its hidden row ids. It discards the result.

Three assertions on costs hold only for their own seeds, which choose page sizes and delays: `overlappingLargeUpdatesStageTheirRowsOnce`,
`fastWritesThatReadTheNewestRowAreExpectedToExceedTheLimit` and `frequentlyProbedKeyIsCachedIfTheStatementHasRoom`.

`ReleaseCompatibilityTest.repairsWhatInvalidStagesHaveDamaged` once got "Connection refused" 2 s after its start. The probable cause is another checkout on the same machine: the archives fix the
node's port at 9871, so the test can read the status of that checkout's node. Only this class uses the port. We did not confirm it.
