# Results before the commit

## Problem

Drivers send Sync when they like, so only BEGIN ... COMMIT makes a batch one unit. There the client receives each result before the
commit, and the server can no longer evaluate the statement again in private. Release 0.2.0 refused read-dependent writes inside
BEGIN, and failed a commit if any row that a query had read had changed.

## What a commit checks

| Option | A hot counter | Verdict |
|---|---|---|
| Row locks | Serializes on the client's round trips and the replication round | Rejected unbuilt: no statement may hold a lock |
| The read set is unchanged, as in 0.2.0 | Aborts whenever another transaction increments it | Rejected |
| The received results are unchanged (chosen) | Commits, unless the client saw its value | A result is a row count and a 128-bit sum of row hashes, so retractions maintain it and a request carries about 25 bytes |

An answered statement stays in its `LiveTransaction`, and the one place that finishes a statement compares the result. The gateway's
catch-up and the sequencer's fold as a whole therefore needed no code of their own; the folds by row and from the changes have one
comparison each.

**Savepoints.** An undone write must be validated against the state that it saw, and later undone statements against its changes. We
considered a pseudo-statement whose changes are the inverse of the undone ones. It would have had to mirror every correction of a
stage, so statements have a discard index instead, after which the overlay reverts them. The ROLLBACK TO is a statement of its own:
without it, a query between two rollbacks has no unambiguous position.

## Queries

| Option | Cost | Used for |
|---|---|---|
| Evaluate like a write, and carry the rows | No streaming, column pruning or parallel join; state is kept until COMMIT | Look-ups, totals, and queries whose last run examined at most 1,024 rows |
| Stream once and keep the read set. After a change, resume a stateless dataflow, or evaluate again and compare digests | A mismatch and a reservation when its reads change | All others |

- Evaluating every query like a write was rejected unbuilt: psycopg wraps each export and report in BEGIN.
- We expected `resume` to work for every plan. It needs indexes below each aggregate, LIMIT and join, so the others are scanned once more.
- Hydrating such a query at the snapshot and requiring an empty difference would need no digest. It is unsound: a LIMIT without ORDER BY
  may pick other rows than the client received.
- A streamed query sees its transaction's own changes, so a fold that alters those can alter its result although no committed update
  matches its reads. The sequencer checks the old and new effects against them.
- At first only the plan decided. A scan of a 10-row table beside a hot counter then raced for wide reservations, so the gateway now
  remembers which plans ran cheaply.

64 sessions, each running one query and `UPDATE c SET n = n + 1 WHERE id = 1` between BEGIN and COMMIT, for 6 s; three nodes and pgbench on
4 cores of an overloaded machine, one run each after warm-up. Rates are rough, and no transaction failed.

| Query | Per s, by plan only | Mismatches | Per s, with the last run | Mismatches |
|---|---|---|---|---|
| `SELECT id FROM c WHERE name <> 'x'` | 128 | 5,029 | 2,040 | 0 |
| `SELECT max(name) FROM c` | 124 | 6,943 | 1,589 | 0 |
| `SELECT name FROM c ORDER BY id LIMIT 1` | 148 | 6,215 | 1,726 | 0 |
| `SELECT name FROM c WHERE id = 1` | 2,730 | 0 | 3,886 | 0 |

## Needless aborts that we found

The simulation requires a changed result for each 40001, but its model has neither of these.

- **Sort keys that are not selected** were part of the hashed rows, so `ORDER BY n` aborted on a hot `n`. Small results now hash ranks.
- **Sequence values** were reused in the order of arrival, which changes when a source row does. Reusing them by the row's hash was not
  enough, because the row still had its unused columns; the plan now drops those first.

## FOR UPDATE

This is the design up to 0.4.0. [Row locks](row-locks.md) have replaced it, and keep its history for a lost lease.

| Where a lock is recorded | Verdict |
|---|---|
| A write that leaves the row as it is | Rejected unbuilt: every catch-up consolidates it away |
| A system table of locks | Rejected unbuilt: it survives a change of leader, but needs expiry and a write per row |
| The sequencer's memory (chosen) | No stored format. What it has forgotten counts as a conflict, so a change of leader aborts the open lockers |

Locking what the statement *read* would have needed no planner work, but `ORDER BY id LIMIT 1` would lock the table. Each clause gets a
second plan for its rows instead, and both plans break the ties of a LIMIT by primary key.

## Blind writes before a staged one

A stage had one timestamp, so in a split pipeline both transactions got it. Two log entries would let a change of leader commit the
first alone. Logging the blind writes as ordinary changes works only while they are small. A stage now has a second part, which replicas
validate together with the first and commit one timestamp later in the same entry.

## TPC-B

At scale 1 with 512 sessions, 109,878 transactions took no mismatch and no reservation. About 0.26% were retried, which is the chance that
another transaction changes the account whose balance the script selects. A profile of the node that was leader and only gateway was flat:

| Share of its samples | Work |
|---|---|
| 16% | `send` and `recv`: the script has seven round trips |
| 9% | Three index look-ups on its worker. The SELECT is answered from the rows that the UPDATE read |
| 5% | Building and sending the commit request |
| 5% | The sequencer, of which folding by row is about half |

pgbench adds its primary keys after loading, so they are secondary indexes and each look-up asks every partition. A cache from key to
partition would save that for tellers and branches. We did not build it: on three nodes it could gain at most about 4%.

## Folding across ADD COLUMN

The final fault check logged one failed assertion in a fold. A transaction keeps its snapshot but plans with the latest catalog, so its request passed the
check of the catalog version, and was folded with rows that the tail held from before an ADD COLUMN. They lacked the column: a DELETE returned NULL for
it, and an upsert logged a retraction of a row that was not the stored one, which stopped the workers. A change of a table's columns now invalidates
its part of the tail, so such a request catches up from the workers, which pad rows.

The other users of that pair were then tested with eleven kinds of DDL against ten shapes of query. New indexes, constraints and views gave the snapshot's
rows. Names did not: after two tables were swapped by renaming, a transaction read the new table as it had been at its snapshot, half loaded. `AS OF`
already refused that, in a wrapper of its own. The check now sits where the pair is made, for every statement that is answered from a snapshot, and gives 40001.
Planning with the snapshot's own catalog would avoid the retry, but needs old catalogs and dropped indexes on the workers.

## Rules and constants at b39bb77a

Such a `ClusterTransaction` exists once a statement is answered before its commit. Its first write selects `LiveWrites`, or `ReplayedWrites` if its request id has committed. Its statements are one `StepList`:

| Step | Is | At the commit |
|---|---|---|
| `Pending` | Not answered | Gives its result |
| `Write` | An answered write | Is validated, and commits |
| `Query` | An answered query | Is validated |
| `Undone` | Failed, or rolled back to a savepoint | Is validated |
| `Ddl` | A write of the DDL after the blind writes | Commits at the next timestamp |

An answered step keeps a `ReceivedResult`: the row count and a sum of row hashes, or the error. Every later evaluation, on the gateway or in the sequencer, compares it and gives 40001 if it differs.

A query that may read many rows streams instead, and keeps only its read set. If that changes, the sequencer answers *mismatch*, and `StreamedQuery` computes the change of the result on the gateway.

DDL in a transaction is an edit in its `TransactionCatalog`, and becomes a `Write` step whose planner applies the edits to the latest catalog. Its only early effect is to reserve
ids and empty, unnamed *draft tables*. `UncommittedSchema` hides added columns from the workers' reads. The commit carries the new catalog, and the sequencer does not fold it.

### When results are sent

| Client sends | Results | Conflicts |
|---|---|---|
| BEGIN, any reads and writes with any number of Syncs, COMMIT | At once, from the transaction's snapshot and its own writes, views included | COMMIT validates the results |
| Any statements up to Sync, or in one simple Query | After the commit. If one fails, the client gets the results of those before it, which are rolled back, and then the error. After a timeout or refusal, it may get the error in their place | The server resolves them, like those of a single statement. Only one that cannot catch up gives 40001 |
| Flush, `COPY FROM`, `AS OF`, a query with `SKIP LOCKED`, a system function, a simple Query or resuming a portal, before Sync | The statements so far are answered as inside BEGIN | Sync is their COMMIT |

- Each statement sees the earlier ones, and all commit at one timestamp or none does. Nothing is visible to others before that.
- Statements that arrive in the same pipeline as COMMIT are evaluated at the commit timestamp, so they add no conflict. Inside BEGIN, the snapshot
  still answers queries before the pipeline's first write, and everything up to a locking clause, a SET, a ROLLBACK TO, or a SAVEPOINT after a scan or after 100 statements.
  With a savepoint or `AND CHAIN`, so it does if a statement fails there; one that fails only at the commit timestamp gives 40001.
- Savepoints, COPY, large statements, `READ ONLY` and `AND CHAIN` work inside BEGIN.
- Once a transaction has written more than 500,000 rows or 64 MiB, in either mode, a duplicate key of a small INSERT is reported by COMMIT
  instead of that INSERT. Reading or undoing such writes is limited too.
- `now()` and `TRUNCATE` differ from PostgreSQL's.
- A transaction that has entered atomic mode stays in it until it ends, whatever it sets.

### What COMMIT validates

- **Send sweeps outside BEGIN.** Their row count changes with almost every concurrent write. With autocommit it is sent after the commit.
- Statements undone by ROLLBACK TO SAVEPOINT are validated too. Timeouts, resource errors, `AS OF`, the rows that `SKIP LOCKED` skipped and reads of system views are not; `to_regclass` and casts to `regclass` are.
- The leader checks writes, look-ups by key or index, counts and sums, and queries that last examined at most 1,024 rows by itself,
  so a hot row costs no retry. A change to what any other query read costs a round trip, and under contention a
  reservation. If that query aggregates, limits or joins without an index, it is also evaluated once more.

In these cases 40001 follows from a change to the rows that were read, even if the result would hold:

- A query that aggregates, limits or joins without an index, and whose rows the client did not fetch to the end.
- A change to a sort key that the query does not select, in a result of more than 64 KiB.
- A large INSERT that returned identity values, if the rows that it inserts have changed.
- Queries after the first 16,000 or so of a transaction, or after 64 MiB of distinct plans. Past 32 MiB of keys and filters, their whole tables count as read. Both limits are lower while other open transactions hold their whole share of the memory, or the gateway is overloaded.
- Everything before the rollback of a write that was too large to keep in memory. The whole range of its keys then counts as read.

DDL that changes the plan of one of its statements also fails a transaction that writes. Any DDL does so after 64 MiB of query texts and parse trees, or if there was no memory to keep one. Queries keep the columns of their snapshot until the
transaction writes or names a later column; from then on it sees the latest ones, and cannot commit a write if an earlier result showed others. A statement gets 40001 at once if a name has
changed its meaning since the snapshot, as that of a relation that was created or swapped.
