# Review of request ids, upgrades and their changed tests in 0.5.0

An independent tester, a model, read each change against release 0.4.0, and then aimed at real clusters.

## Changed tests

| Test | Verdict |
|---|---|
| `RequestIdScopeTest` | Stricter. Each script that ended in a write without an id now sends RESET, or has moved to the refusals |
| `SplitModeTest`, `RequestIdTest` | Stricter: a write that showed no leaked id must now be refused |
| `SplitRequestTest`, `BatchBoundaryTest` | Stricter: four expected failures became assertions. An added RESET would hide a leaked id, but other cases assert the refusal before it |
| `PooledRequestIdTest` | As strict. The cases without BEGIN became one that asserts the disconnection and the unused id |
| `WritesBeforeDdlTest`, `RestoreTest`, `SampleDatabase` | As strict: only RESET was added |
| `BackupTest` | As strict. Its new timed id no longer has the current time, which `RestoredRequestIdTest` covers |
| `ResubmissionTest`, `TransactionRulesTest`, `OutcomeRetentionTest` | As strict. Writes under `id/n` became look-ups and 22023; `EarlierBackupTest` covers a stored `id/2` |
| `EarlierBackupTest`, `KnownRestoreIssuesTest` | Stricter. The timer is gone, and `OutcomeGapTest` and `RestoredRequestIdTest` assert both former expected failures |
| `ReleaseCompatibilityTest`, stored rows | As strict: a `RETURNING *` of 0.3.0 now always gets TM001, and a named column still returns its value |
| `ViewUpgradeTest` without its 57P03; the deleted `DataUpgradeTest`, `startAwaitsTheUpgradeOfViews` and `findsTimedIdAmongPermanentOutcomes` | **Weakened, and restored.** The refusal of logins replaced all their guards, but no test logged in early, and none looked a converted outcome up. `ReleaseCompatibilityTest` now does both; it gets `not_committed` if logins ignore the version |
| `CatalogChangeTest`, `UpgradedDefinitionsTest` | Stricter: they assert the refusal, and the right result after its remedy |
| `CheckpointRollbackTest` | The same assertion, written directly |
| `ForeignWorkerDirectoryTest` | As strict. The copied topology only keeps the node from refusing the directory for another reason first |
| `SeveralMaximaFoldTest` | As strict. Only the simulated gateway does not poll: on a real cluster, 5,908 writes under ids 5 s ahead had 6 mismatches, and 1,096 with a right clock had none |

## Attempts

| Aim | Result |
|---|---|
| pgJDBC: 139 random requests, each submitted three times, over query modes, rewritten batches, generated keys, `autosave`, savepoints, failing rows and PgBouncer | No repeated or unnamed row. Each form of 0.4.0's manual worked or got 25P01 |
| 14 psycopg programs and 6 of node-postgres, directly and behind PgBouncer; 4 of asyncpg across DDL | A write was repeated only outside the id's documented scope: after the block's COMMIT, or after a rollback to a savepoint that precedes the assignment |
| 14 failed or skipped assignments | [12 let a write run without an id](bug-unrecognized-failed-assignment.md); 10 are fixed |
| Two restores in a row with `--no-wait`, two gateways, a kill after `accept_permanent_ids()`, ids 55 s ahead | No lost id was accepted, and the other gateway accepted a new one at once |
| Three killed nodes of each release from 0.1.0 to 0.4.0, during a COPY in a block; three more kills around the upgrade; then their backups | Rows, views, constraints, defaults, users and outcomes were equal, except for the documented refusals. 0.4.0 with a worker down was upgraded too |
| Backups of later releases with rounded defaults | [Three more signs](bug-k55-upgrade-keeps-old-plans.md) of 0.2.0 are recognized |
| 2,122 random queries with unqualified names, stars and aliases, read `AS OF` and in a block after random DDL; 1,341 resumed subscriptions | No wrong result. About 22% were refused; the names were chosen to collide |
| A replay of 4,754 commits on a model, under 6 kills and with a restore | No violation. An earlier run on saturated cores missed its deadline for recovery, and was not checked |
| A replay of 5,751 and 3,118 commits on PostgreSQL, under resets and kills | No wrong result but what that checker does not model: TM001, row locks, and its own cancellations after a node took 38 s to start |

## Left as they are

- **Poolers other than PgBouncer.** Nothing in their startup message identifies them, so the rest of a request that a driver splits outside BEGIN can run without its id. Only refusing every id outside BEGIN would prevent that. The manual demands BEGIN there.
- **An `X/2` that 0.4.0 committed after `X`.** That release documented it as the second transaction of `X`, and stored both meanings alike. Another write under it gets TM002, but a look-up of `X` counts it, also where a client had broken that rule.
- **An assignment after a savepoint** is undone with it, as every setting is. The manual now says to assign first.

**Wrong guess.** pgJDBC hung after an error in a string of 300 statements with `preferQueryMode=simple`, while its session was idle. It hangs on PostgreSQL 18 too.
