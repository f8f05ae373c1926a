# Independent check of release 0.5.0

By a tester, a model, that wrote none of the product's code. The release's code is 7549f59f.

**No run found a lost write or a wrong answer in it, but its own runs were short, and two ended at a checker's time limit.** All runs shared eight cores with builds and
other clusters, at load averages of 60 to 300 on 32 cores. The rates were therefore low, about 50 to 500 checked statements per second, and the runs show little about progress.
Most of the evidence is from the commits of the two hours before 7549f59f.

## Checkers

| Name | Method |
|---|---|
| History | The project's `workload run history` and `run freight` |
| Model | Not the project's. It replays commits on a model in Python, and imitates a power loss by undoing unsynced writes. It always ran with three forced shards. Zones were added for this check |
| Replay | Not the project's. It replays blocks, pipelines, resubmissions and subscriptions on PostgreSQL 18 in timestamp order |
| Views | Not the project's. It compares random materialized views with PostgreSQL, and twelve with their definitions under faults |
| Features | Written for this check. It replays on PostgreSQL, and compares each result, the real-time order, every replica and a `pgoutput` stream. Its loads are rewrites with generated columns; unique partial and expression indexes; and an outbox with enums and domains |

## Runs

| Commit | Checker and faults | Checked | Result |
|---|---|---|---|
| 7549f59f | `freight`, nine nodes in three zones, the leader's zone killed | 29,809 corrections, 30,232 reads, 342 unknown outcomes, a sweep of 49,802 rows | Verified. The longest correction took 4.0 s |
| 7549f59f | History, with the seed of the failed run below and at half its load average: a partition, a pause, and three overlapping faults | 18,048 statements | Verified |
| 7549f59f | Replay: 5 partitions overlapping with 2 kills | 4,288 statements, 353 resubmissions, 59 unknown outcomes | Verified. The longest wait was 44 s |
| 7549f59f | Features, three runs: 7 episodes of pauses | 18,616 statements, 52,223 changes of the feed, 22,863 outbox events | Verified |
| 7549f59f | Model, after the failed run below and at half its load average: power loss of the leader's one-node zone, and a pause | 2,605 commits, 356 reads, 16,280 subscription rows | Verified. Recovery took 22 s |
| 7549f59f | History: one partition | 8,407 statements | No wrong result. **`starvation`:** one pipeline timed out three times in 76 s, at a load average of 300 |
| 7549f59f | Model: power loss of the leader's zone, and a pause | 468 commits | **`no_recovery`, and inconclusive.** The node needed 100 s to open its ports. The run ended with 29 unresolved writes, which the replay omits, so 22 results of its last 3 s differ. The one that was traced differs by exactly an unresolved write |
| e9cb5b98 | History: a killed zone, partitions and pauses, with one overlap | 48,973 statements | Verified |
| e9cb5b98 | Model: 3 power losses of a one-node zone with pauses; partitions with kills | 4,766 commits, 700 reads, 28,151 subscription rows, 104 unknown outcomes | No wrong result. **`no_recovery`** after the third, so no final read |
| caf7c783 | History: 4 faults | 47,576 statements | Verified |
| caf7c783 | Model, six nodes: 4 power losses of two nodes, one of them a zone's | 732 commits | Verified |
| caf7c783 | Replay: 15 overlapping kills, pauses, partitions and lost disks | 18,261 statements, 1,569 resubmissions, 663 look-ups | No wrong result. **`no_recovery`**, so no final read. See [its other reports](#reports-of-the-replay) |
| caf7c783 | Views: one pause | 2,130 reads, 723 comparisons of subscriptions | Verified |
| 3e6782d9 | `freight`, nine nodes in three zones, the leader's zone down for 30 s | 120,268 corrections, 119,566 reads, 343 unknown outcomes, a sweep of 149,429 rows | Verified. The longest correction took 7.0 s |
| 1a982ef9 | Model: 23 faults with power losses of a zone and of all nodes, hung disks, and interrupted backups | 12,864 commits, 79,191 subscription rows, a restore of 17,410 rows | Verified |
| 08d8b391, 6bcda6b5 | History: 18 faults, with empty, old, corrupt, failed and full disks, a change of members, and outages beyond the retentions | 176,057 statements | Verified |
| b39bb77a to caf7c783 | Features, nine runs: kills, pauses and emptied disks; one with TLS through a whole rolling upgrade | 121,823 statements, 124,206 outbox events | Verified |
| b39bb77a, 6e1d8a43 | `freight` on ten loopback addresses, which turns on paced look-ups and the spacing of entries: 14 pauses and kills, and an added worker | 864,703 reads, on 1,600 sessions | Verified. The bulk-write limit was active in 6 of 14 samples |
| b39bb77a | History, six nodes in three zones: 56 faults, with 6 steps of a rolling upgrade, slow nodes, full disks and killed zones | 314,774 statements | No wrong result. **`no_recovery`** before the version was raised |

## Promises

These are those of the brief and of [the manual](../docs/promises.md).

| Promise | Checked by | Result |
|---|---|---|
| P1: the effect and row count of running alone at the commit timestamp; no stale commit | All but Views | Held |
| P2: an acknowledged write survives; any other is whole or absent, and can be looked up | Model; the look-ups and final reads of all | Held |
| P3: pipelines, and the refusal inside BEGIN | History, Model, `freight` | Held |
| P4: reads and views see every earlier commit | All | Held |
| P5: only delays and retryable errors, and no partial effect | All | No partial effect. One starvation, and single waits of up to 76 s |
| A sweep finishes beside writers, without table locks | `freight` | Held, at 1% and 3% of the test scale's rows |
| COMMIT validates received results; one snapshot until then | History, Replay, Features | Held |
| Of two holders of a row lock, at most one commits | History | Held |
| DDL at one timestamp; new constraints hold for all rows | History, Features | Held |
| Subscriptions and the feed are exact, ordered and resumable | All but `freight` | Held |
| O1 to O5, and retentions across outages | History, Model, Replay | Held |
| Recovery from empty, old and damaged disks; online changes of members; full disks; clock jumps | History, Model | No loss. Recovery exceeded 120 s in four runs, on saturated cores |
| Backups and the archive restore exactly | Model; a 0.4.0 cluster that was upgraded, given the new objects and restored both ways; 20 damaged backups, all refused | Held |
| Advisory locks; overload; split requests behind poolers; a real power loss; the brief's rates | Not checked here | |

## Bugs

Each repeated, passed without its trigger, and is fixed. No release had one.

| Bug | Found by | Fix rechecked |
|---|---|---|
| An expression index omitted rows whose key exhausted the builder's work budget, so SELECT and DELETE missed them | Directed SQL with large values | Yes |
| `currval` returned the id of a row that a catch-up had retracted, in 82 of 1,487 cases | A race of `INSERT ... SELECT` with deletions | Yes |
| A transaction with an enum literal and later DDL always got 40001 | Directed transactions on the feed | Yes |
| Unpublishing, rewriting and publishing a table in one transaction sent its rows again | Directed SQL | By the rewrites of the outbox load only |
| A recreated user saw its namesake's statement texts, and rare statements evicted a frequent one | Directed SQL | No |

The earlier fixes of an emptied archive and of a transaction that unpublishes its table hold. So do the limits of slots, with 45 concurrent creations and an invalidation during a stream.

## Slow recovery on saturated cores

In one thread dump, 11 of 12 partitions of a node with an emptied disk were closing the mappings of downloaded runs. Each close is a handshake with every thread of the JVM, and
a peer had 2,118 runs, 2,075 of them under 16 KiB. 7549f59f avoids that for downloads; no run here measured the gain. A second dump, after a power loss, shows a partition and the maintenance
thread in the same call for their own runs, which is unchanged.

## Reports of the replay

The checker predates row locks, and assumes that a run ends normally. These are its reports on caf7c783. For 7549f59f a copy was corrected: it compares the times at which locks were granted,
counts a look-up from its first try, and excuses rows that `SKIP LOCKED` omits and snapshots that a lock moves.

| Report | Count | Finding |
|---|---|---|
| Two lockers of a row | 3 | Undecided. The checker compared snapshots, and does not know that a locker can wait. Its record lacked the times at which locks were granted |
| Cancelled operations, and missing commit notices | 75; 12 | Operations that were running when the checker gave up |
| A fence before its look-up | 1 | Probably a try of that look-up that timed out, whose start was not recorded |
| 40001 for an autocommit batch of large INSERTs, after 76 s | 1 | A retryable error, which the manual permits if a statement cannot catch up |
| 40001 for a read of a renamed table | 1 | Documented |
