# The history checker

## Problem

The promises concern every statement under every fault, so hand-picked invariants are not enough. The checker was written
from the promises and the client-visible interface, without reading the server's source.

## Replay instead of search

A linearizability or cycle search (Knossos, Porcupine, Elle) needs no timestamps, but restricts the statements to
registers or lists. The server reports each commit timestamp and promises that it is the serial position, so the checker
takes that order as a claim and verifies it: replay in that order must give every answer, and the order must respect real
time. That admits arbitrary SQL at linear cost.

Real-time order needs no clock. Before sending, a session reads the highest timestamp that any session has received; its
own timestamp must not be lower. The minimum of these bounds over the sessions is a frontier below which no event can
arrive, so the replay runs during the load in bounded memory.

## The reference engine

SQLite is embedded and shares nothing with the server. Its semantics differ from PostgreSQL's in places, so the statements
avoid those places (multi-row updates of a unique column, LIMIT without a total order, overflow), and a test runs 3,000
random operations on PostgreSQL through the same checker.

A constraint violation need not have a timestamp. It is then accepted if it reproduces in any state between the request's
lower bound and the first commit that was sent after its response. The first version treated an error's timestamp as
unique; it is not, because an error holds in the state at some other transaction's commit.

## Faults from outside

The server has no fault switches.

| Need | Rejected | Chosen |
|---|---|---|
| Partitions | Packet filters need root and affect the whole machine | A TCP proxy per ordered pair of nodes, which holds bytes until the repair |
| Slow or failed fsync, clock jumps | cgroups need root; a Java agent misses the syncs in RocksDB's native code | A preloaded C library, controlled through a mapped file |
| Empty, old and corrupt disks | Acting on an existing cluster could destroy a user's data | The runner creates its own cluster in an empty directory |

## A false alarm

`AS OF` timestamps were first drawn up to 2,000,000 below the highest one received. Exactly 60 s after the leader's clock
had jumped forward and back, such reads failed as too old: timestamps had nearly stopped, so that difference spanned more
than a minute. The draw is now bounded by elapsed time as well.

## Sessions that drifted to one gateway

Two runs measured stalls of 3.4 and 4.6 s when the leader was cut off, although a new leader was elected within a second.
Sessions moved to the next host after each kill and never returned, so they could all end up on the node that was cut off.
They now return to their initial host.

## Which files to corrupt

Three files drawn uniformly were always worker run files, so the log was never hit. Drawing by top-level entry then damaged
both copies of the identity file, and the node refused to start and asked for an empty directory. The server was then changed
to recover from that by itself. Half of the faults now damage every file, and the others one file in every directory. The
second form is kept because it leaves data that looks usable.

## First results

Commit 99ef9af, all 15 kinds of fault, 400 s each, on 32 cores at a load average of 60 to 100:

| Nodes | Seed | Statements | Faults | Violations | Stall when the leader is killed, paused or cut off | Stall after all nodes are killed |
|---|---|---|---|---|---|---|
| 5 | 7 | 499,341 | 22 | 0 | 0.4 to 0.8 s | 17 s |
| 7 | 8 | 527,833 | 24 | 0 | 0.6 to 1.0 s | 18 s |

Replay alone runs at 40,000 to 55,000 statements/s on one core.

A serial replay does not notice a statement that never commits. The first runs verified although a 20,000-row
`INSERT ... SELECT ... ON CONFLICT DO NOTHING`, 0.5 s alone, often got no answer in 20 s against concurrent small writes.
The report therefore gives latencies per kind of operation, and slow operations are logged.

## What the first version could not see

When the commit path was rewritten for speed, several of the changed paths turned out to be outside the history. Every session set a request id,
only single writes were resubmitted, on the same connection and after their outcome was known, and no sweep joined the first rows of groups.

A request that is submitted twice has two replies and one effect. If either succeeds, that reply is recorded, and the other must repeat it or be
an error from before the last commit. If both fail, the ids are looked up and no failure is recorded, because the other submission can commit
a transaction that failed for this one.

Only a quarter of the sessions resubmit. Each of them waits for two gateways, so with all sessions doing it, one paused gateway would soon
block them all and count as a write stall.

| Planted bug, 3 nodes, no faults | Result |
|---|---|
| The sequencer does not check request ids against its tail | `resubmission`, 13 times within seconds |
| A session's outcome row yields only its first four transactions | `outcome`, within seconds |
| The first rows that a join looks up are missing from the read set (a bug of release 0.1.0) | Survived two runs of 60 and 90 s. It needs a join with more keys than `maxJoinKeyCount`, which depends on the heap. With heaps of 368 MB and the `NOT EXISTS` sweep drawn more often: `write_result`, and all workers stopped on an invalid stage. The same run without the bug verified. |

A campaign therefore needs some runs with small heaps (`--cluster-option=--memory-mb=2700` for three nodes).

## Extending it to the faults of release 0.2.0

Release 0.2.0 passed every campaign, and independent tests then found wrong answers in it. None was in a path that the checker used: it sent no
COPY, ALTER TABLE or SUBSCRIBE, never returned to a request after the next one, and injected one fault at a time for at most 5 s.

| Need | Rejected | Chosen |
|---|---|---|
| DDL | Sending it beside the history, as before. That hid resubmission errors behind a tolerated 42P07 | DDL has an outcome and a timestamp, so it is replayed like a write. SQLite 3.54 adds and drops CHECK and NOT NULL |
| SUBSCRIBE | Comparing each change, which needs the changes of SQLite's views | The sum of the stream is recorded as a read every 100 ms of timestamps. A lost or repeated change stays in the sum |
| Reused and expired ids | A second model with its own table | Auditors send them for real requests of every kind. None may write, so the replay needs no change and sees any hidden effect |
| Whether an expiry is legitimate | Wall time, which cannot show that an outage consumed a retention | A clock that stops while no session receives a commit, with a margin of a factor of 2 |
| Flush | Reflection into pgJDBC | 170 lines of protocol, without authentication |
| Results of aborted transactions | Dropping them | They must all match one state between BEGIN and the abort |

What the extended checker reports on release 0.2.0, each part enabled alone:

| Part | Check | Statements until then |
|---|---|---|
| `resubmitted_ddl` | `resubmission`: 42701, 42P07 | 1,425 |
| `reused_id` | `reused_id`: a DELETE returns the row count of an INSERT | 854 |
| `other_user` | `reused_id` | 424 |
| `for_update` | `lock_conflict` | 11,732 |
| `long_worker_outage` | `subscription`: 72000 after 4.5 s of serving time, with a retention of 20 s | 1,114 |
| `long_pause` | `late_commit`, then `write_result`: a fenced pipeline committed. Seen in the second of two pauses | 32,826 |
| `truncate` | `duplicate_timestamp`: blind writes and the staged write after them shared a timestamp. Nobody knew of this one | 3,695 |

### Long faults that found nothing

The first `long_pause` and `long_log_outage` both verified on release 0.2.0. We guessed that the clients hid the first fault by closing their sockets after a
timeout. They now resolve the request on a new connection and leave the old one open. That alone still found nothing, until the pause also
outlasted the expiry by 20 s instead of 10 s, and was injected twice, so we cannot say which change mattered. `long_log_outage` ran only once on
that release, without the auditors. The retention that an outage consumes was shown with `long_worker_outage`, on two workers and one separate log replica.

### Planted bugs

One node, no faults, commit 6028c0f, one run each:

| Patch `transaction-*` | Check | Statements until then |
|---|---|---|
| `lost-update` | `write_result` | 3,143 |
| `write-skew` | `write_result` | 7,561 |
| `changed-row-count` | `write_result` | 2,620 |
| `shared-lock` | `lock_conflict` | 7,774 |
| `undone-write` | `write_result` | 9,574 |

### Where the checker asked for more than is promised

| Report | Cause | Change |
|---|---|---|
| A 42703 did not hold at the reported `tidemark.commit_timestamp` | The manual promises that timestamp for errors that depend on rows. It was [a real bug](bug-k241-stale-planning-error.md) | Loosened at first, and strict again since 0.4.0 |
| An aborted transaction set a column to NULL that was NOT NULL in its snapshot | DROP NOT NULL had committed meanwhile. Rows come from the snapshot, and constraints from the latest catalog | The check of aborted transactions ends at their first write to that table |
| TM001 for a RETURNING column that was dropped, and for rows that a savepoint undid | The answer is true, and O4 provides for it | Accepted for those statements only |
| 22023 from SUBSCRIBE | The checker's UP TO was before the start | Retried |

On 4 cores, three nodes and the generator check only about 150 statements/s, and the JIT compiler takes about 30% of a node's CPU. The rate of
sweeps now falls with `--rate`, which took a run of 60 s from 3,900 statements, before a false alarm stopped it, to 8,200.

## Extending it to the bugs of release 0.3.0

One run each, on one node unless the row says otherwise:

| Part | Build | Result |
|---|---|---|
| `interruption` | 0.3.0 | The node stopped on an invalid stage, after 11 such transactions |
| `view_predicate` | 0.3.0 | `read_result` after 1,019 statements |
| `ddl_in_transaction` | 0.3.0 | `partial_pipeline` after 6,793 statements |
| `starvation` | 0.4.0 without reservations | A sweep got no answer in three attempts. The same run with reservations verified |
| `placement_overlap`, three nodes | 0.3.0 | Verified: it did not find K4, and has not been seen to fail |

One session owns the table of the large transactions, because they would never commit under contention. The replay omits the statements that were interrupted.

`starvation` also fired on 0.4.0 before the leases of K58, for a sweep that stores a joined value, when three nodes saturated three cores.
The large transactions led to [K242](bug-k242-cancellation-fails-next-statement.md) and [K243](bug-k243-timeout-fails-later-statement.md).

## Rules and constants at b39bb77a

Sessions send about 130 shapes of statement on a few hundred contended rows: point, index and range writes, subqueries, joins,
LIMIT, key changes, ON CONFLICT, writes that depend on aggregates and views, job claims, constraint violations, sweeps of several
megabytes, reads of tables and of every form of view, and `AS OF`. They are sent alone, in split and atomic pipelines and in explicit
transactions, while views and indexes are built and dropped. `--without` leaves out any of these further parts:

| Feature | Adds |
|---|---|
| `copy`, `truncate` | Small and staged ones, alone and in transactions |
| `alter_table` | Columns are added, dropped and renamed, and constraints added and dropped, under writes that depend on them |
| `subscribe` | Subscriptions to tables, views and queries, which resume on another gateway every few seconds |
| `interactive`, `flush` | In atomic mode, BEGIN ... COMMIT with any statements and savepoints, and pipelines with a Flush after each statement |
| `for_update` | Transactions that start with `FOR UPDATE` or `FOR SHARE`. `SKIP LOCKED` may omit a row, and `NOWAIT` may fail for it, only if another transaction may have locked it meanwhile. The report's `excused_locked_rows` counts those queries by the number of such rows |
| `interruption` | Transactions around the size at which they are staged. They continue after cancel requests, timeouts, oversized rows and refusals, by ROLLBACK TO SAVEPOINT |
| `ddl_in_transaction` | DDL after blind writes in one pipeline; in the transactions of `interruption`, DDL inside BEGIN and another session's DDL on their table |
| `foreign_key`, `merge` | Inserts of children that race with deletions and key changes of their parents, with cascades; MERGE into those tables |
| `view_predicate` | Reads of views under random predicates, each followed by a wider read or by a write of its row count |
| `timed_id`, `pipeline_look_up` | Timed request ids with transaction scope; one look-up for a whole pipeline |
| `resubmitted_ddl`, `late_resubmission` | Resubmissions of DDL; look-ups and resubmissions before and after the outcome retention |
| `reused_id`, `other_user` | Committed ids with another statement, parameter or user, and ids of failed attempts |

Half of the sessions set request ids and look them up. A quarter also send requests a second time on another gateway,
concurrently or after the first reply. The rest set no id and use `tidemark.session_outcomes`.

Each transaction, DDL included, is recorded with its timestamp and response; an unknown outcome is looked up. The history is replayed
in timestamp order on SQLite while the load runs. At the end, every table and view is read from each replica. The run
stops at the first violation, and logs each operation that takes more than 10 s. `--history-file` writes
the events as JSON lines.

| Check | Fails when |
|---|---|
| `write_result`, `read_result` | A row count, RETURNING row, query result or the sum of a subscription differs from the serial replay |
| `snapshot_result` | No single state explains the results of a transaction that rolled back |
| `lock_conflict`, `read_only_abort` | Two transactions hold conflicting locks of one row at the same time, and both commit; the COMMIT of a read-only transaction fails with 40001 |
| `lock_skip` | `SKIP LOCKED` omits a new row that nobody has locked |
| `subscription` | A stream goes back in time, removes an absent row, or cannot resume within half of the history retention |
| `missing_error`, `spurious_error` | A constraint violation or a missing column occurs on only one side |
| `real_time_order` | A transaction is ordered before one that finished before it was sent |
| `duplicate_timestamp`, `commit_report` | Commits share a timestamp, or their notices do not match the transaction rules |
| `partial_pipeline` | The committed transactions of a pipeline are not a prefix that ends with a read-dependent write |
| `missing_refusal` | A read-dependent write inside BEGIN is not refused |
| `outcome`, `resubmission` | A look-up contradicts a response, or a request id returns other results, runs again or commits after its fence |
| `outcome_changed`, `late_resubmission` | A later look-up or resubmission contradicts the first outcome, or gives the wrong SQLSTATE for it |
| `late_commit` | A request commits after its client has timed out and resolved it. With `long_*` faults, most such connections stay open |
| `reused_id` | A committed id is not refused for another request |
| `outcome_expired` | An unknown outcome has expired before its session could look it up |
| `starvation` | An operation outside BEGIN gets only timeouts, lost connections or retryable errors other than 53100, in at least 3 attempts and for `--starvation-timeout` (45 s) in which others commit |
| `stale_commit` | A replica reports a stale commit. Every other workload also ends with this check |
| `node_crash`, `no_recovery`, `unavailable`, `replica_unavailable` | A node stops without a fault, or service is not restored within 120 s |
| `unexpected_error` | Any other error. That includes 53100, except under `full_cluster`, or for a temporary file of a full node |

The driver discards all results of a pipeline that fails. For its committed transactions, and for those resolved by
look-up, the row count and the effect are checked but not the RETURNING rows.
