# Independent tests of upgrades, the archive, foreign keys, migrations and the feed

By a tester model that wrote none of the tested code, on four cores of a saturated machine. Nothing was timed. A *replay* runs random concurrent
transactions under kills and pauses, and then on PostgreSQL 18 in timestamp order. It compares every result, and the final tables of each replica.

## Bugs

Each repeated, passed without its trigger, and is fixed. No release had one.

| Bug | Found by |
|---|---|
| [An emptied archive was reported as restorable](bug-emptied-archive-reported-restorable.md) | Reading the code |
| Two writes in WITH read different rows of one query with `ORDER BY random()`, which lost 90 of 1,000 moved rows | Reading |
| `ON CONFLICT DO NOTHING` conflicted with a row that the same statement had deleted, so the row was lost | Reading |
| COMMIT did not validate a scan of a table that its block had created or rewritten | One of 1,817 replayed transactions. The directed races had used no scan |
| `ADD COLUMN` with a constraint inside BEGIN gave XX000, or 40003 at COMMIT | Directed SQL |
| A restricted user could read any table's primary keys in `tidemark.contended_keys` | Listing the system views |
| The feed omitted the writes of a transaction that removed their table from the publication | Comparison with PostgreSQL |

Reading also suggested that the feed could send a key's INSERT before its DELETE on a table with an added primary key. That passed by the time it could be run.

## What held

| Subject | Attempt |
|---|---|
| Rolling upgrade of 29c0bd26 | 55,555 statements, 17 faults: the whole upgrade with a step back, between empty disks and full clusters |
| Forced shards | 19,509 statements with 3 imitated power losses of a one-node zone, which undid unsynced writes |
| Archive | 3 restores from SeaweedFS across its outage and a `force-rejoin`, with reads by key after the override; 2 from inside and after a migration |
| Logins | 2,559 concurrent TLS attempts: wrong passwords, abandoned and fragmented ones, cancel requests |
| Views with WHERE, idle views, long key lists, COPY near its limits | 2 replays, 6,795 transactions |
| Foreign keys, with MERGE and writes in WITH | 6 replays, 21,331 commits, with shards, deferred keys and cascades of 40,000 rows; 87 large blocks beside a conflicting commit |
| DDL inside BEGIN, rewrites | 4 replays, 5,966 commits; 179 directed races; 20 resubmissions |
| Advisory locks | 588 critical sections of 10 kinds, under 6 pauses of up to 14 s |
| Sequences | 2,096 values across DDL and a restore; 118 reads after `setval` on another gateway |
| Feed | 442,791 changes across 14 connections and 4 kills; 405,898 after an absence with a replaced node, an emptied disk and a kill of all nodes |
| Frames, grouping sets, MERGE | Over 2,400 random statements |
| Look-ups, lists of 17,500 keys, plain aggregates | 4,206 statements on one node |
| Privileges | 780 pairs of a statement and a grant |
| Generated columns | One script of about 60 statements on one node, with the same output as PostgreSQL 18. No concurrency or faults |

## Starvation

With the default timeout, four runs of the history checker ended with `starvation`. Two were K58, a sweep that joins a `max()` view; alone it took 1 to 2 s, as in release 0.4.0.
The others were pipelines of over 20 contended statements, on the new code, at 20 to 60 checked statements per second. The runs of the upgrade and the shards above therefore used a timeout of 600 s or more, and show nothing about progress.
An earlier upgrade shared its cores with three other clusters and a build, and ended with `no_recovery`.

A node needed 60 to 74 s for its second and later recoveries from an empty disk on 29c0bd26. The new code needed 62 and 74 s at the same rate. At four times the rate limit, one from a corrupt disk took 118 s; the checker's limit is 120 s.

## Not tested

A gap of the archive, the `long_*` faults, power loss on real machines, a drain under speculative reads, adaptive polling, more than 100 sessions on a loop,
the delay of bulk writes, Debezium, slots past their size limit, and a rolling upgrade of code after 29c0bd26.
