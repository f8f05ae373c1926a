# Row locks

**Problem.** Up to 0.4.0, `SKIP LOCKED` and `NOWAIT` were accepted and ignored, and a locking clause only made the second COMMIT fail. A tester, a model, ran a queue of 16
workers: each job was executed 15 times, at 14 jobs/s. PostgreSQL executed each once, at 286.

## Where locks live

| Option | Verdict |
|---|---|
| In the log | Rejected unbuilt. It survives a change of leader, but every replica would keep a table that changes twice per job, and still needs leases for dead gateways |
| Leases in the sequencer's memory (chosen) | The sequencer already knows whether a row has changed since a snapshot, and releases a lock in the step that orders its commit |

A new leader has no locks, so the history of committed locks stays as the guarantee. Checking it at every commit, as 0.4.0 did, would abort every transaction that has waited
for a lock. It is now checked only after a lost lease, from the first grant on, and such a commit also yields to a current holder. An intact lease therefore needs no check.

A lock is a 64-bit hash. With the 32 bits of the tail, two transactions of 100,000 rows each would collide twice on average, and wait for a row that nobody has locked.

## SKIP LOCKED

| Option | Verdict |
|---|---|
| Lock the first row; if that fails, exclude it and read again | Rejected unbuilt: all workers race for one row, so the queue yields one job per round trip |
| Send spare candidates, and let the sequencer take the first free ones (chosen) | One request per claim. The spare count starts at 32 and grows fourfold |

The skipped lock ids become a hidden parameter of the query, in a filter below its LIMIT. Validation, folding and the workers needed no change.

The head of a busy queue is deleted between every snapshot and its lock request. Moving the snapshot for that would repeat most claims, so a row whose *locker* has committed since a
snapshot of the same statement counts as skipped: it was locked during the statement. A row that a plain writer has changed is never skipped.

## Statements that are evaluated at their commit

An autocommit claim must not take a locked row, and must stay foldable. Taking real locks for it was rejected: each holder would send the next claim down the slow path, for as long
as the load lasts. The request names only its tables. If one has a lock, the gateway lists the exact rows, the sequencer stops folding that request, and it waits only for a row that is locked.

## What is refused

0.4.0 locked whole tables for a clause whose rows it could not trace. PostgreSQL refuses most of those forms, and so does this release. Correlated subqueries are traced through the
decorrelated plan, except below an aggregate or an anti join, where their rows are not yet restricted to the outer query.

A deadlock gives 40001 and not 40P01, because programs written for 0.4.0 retry only that.

## Measurements

16 psycopg processes run BEGIN, the claim, the job, a DELETE or UPDATE, and COMMIT. They share four cores of a loaded machine with three nodes, or with PostgreSQL 18 without a replica.
Runs alternate. Every job was executed once, and no transaction got 40001.

| Job | Claim | Tidemark, jobs/s | PostgreSQL | Steal |
|---|---|---|---|---|
| 50 ms | `ORDER BY id`, DELETE | 254, 266, 227 | 301, 305, 293 | 0.1, 0.3 and 3 to 5% |
| 50 ms | By an unindexed priority, UPDATE | 250 | 303 | 0% |
| None | `ORDER BY id`, DELETE | 194 (cold), 418, 503, 516, 656, 667 | 4,639 to 6,257 | Up to 1% |
| None | By an index on the state, UPDATE | 518 | 2,914 | 0.6% |
| None | Plain `FOR UPDATE`, DELETE | 160 | 1,148 | 0.1% |

Without a job, the four cores are the limit. In one session, a transaction of a read by key and a DELETE took 1.9 ms and 2.6 ms of the three nodes' CPU; with `FOR UPDATE` 3.0 and 4.3 ms; and as a claim
4.9 and 7.0 ms, because it reads the first rows of every partition twice.

**Not built.** A grant is answered after the next log entry commits, which is the added millisecond. It could be answered at once if no row has changed, but its timestamp would then be one that a
new leader may reuse, and the check of a lost lease depends on it. The query could also take its rows from the read of the candidates.

## The history checker

It judged overlap by snapshots, which a waiter now legitimately violates. It uses the clients' clocks instead: a row was received before an earlier locker sent its COMMIT. `SKIP LOCKED` is replayed without
the rows that another transaction may have locked during the query, and only such a row excuses a 55P03.

The first version excused nearly every skip, as the independent tester, a model, showed: any query of several rows counted as holding all of them, for 10 s after every rollback. A transaction now holds
only the rows that it returned, and only until a fast reply, which proves the release because a gateway repeats that for a second. The report counts the excused rows.

## Found by the independent tester

- A clause reached the rows of WITH queries, and `OF` reached subqueries whose columns were computed. The binder now notes FROM items, instead of inferring them from the fields.
- A moved snapshot could pass the commit of another submission of the same request id, whose rows then gave 23505. The id is now looked up again after a move. A resubmitted write also waited for the
  row that its subquery would select now; it no longer locks anything.
- An autocommit write that waited for a lock survived its session, with the locks that it already had. A disconnect now cancels that wait.
- After a holder of several rows ended, waiters resumed row by row, so a younger waiter of one row took another from an older one. Two alternating sweeps starved a locker for 11 to 26 s. The oldest of all now resumes first.
- An autocommit claim with a locking subquery made 4 claims in 15 s beside workers that made 1,465. It may not skip, so this remains, and the manual says not to mix the two.
- A nested LIMIT over `GROUP BY`, `DISTINCT` or `UNION` had no key to break its ties, so the plan of the candidates and that of the statement kept different rows in about half of the runs, and the returned row had no lock. Such a LIMIT now gets a total order.

## Rules and constants at b39bb77a

The sequencer's `LockTable` holds the row locks in memory, one lease for each transaction, with its waiters. A gateway renews all its leases with one request.

1. `LockAcquisition` reads the keys of a locking query's rows at the snapshot, and for `SKIP LOCKED` some spare ones.
2. `LockManager` locks the first available ones, and reports those that it skipped, and those that the tail shows as changed.
3. If one has changed, the transaction catches up as it would for COMMIT, and returns to step 1 with its locks.
4. The query runs with the skipped keys as a hidden parameter, so COMMIT validates it like any other.

Committed locks are control records, from which every log replica keeps a `LockHistory`. Only the commit of a transaction that has lost its lease is checked against it.

A statement that is evaluated at its commit takes no lock, and is folded as usual while its tables have none. Otherwise `RequiredLocks` lists its rows, which must be unlocked at the commit.

Advisory locks wait in the same table, but their holders are in the `ClusterState`. `AdvisoryLockManager` revokes a session's locks only by the record that fences it, and refuses its later commits.

### What a clause covers

- **A write without a locking clause does not wait.** If it changes a locked row, the holder's COMMIT fails with 40001. `FOR KEY SHARE` permits updates that leave its result as it is.
- **A locking read returns current rows.** If one has changed since the snapshot, the snapshot moves forward. That gives 40001, which no savepoint undoes, if an
  earlier result does not hold there. It also gives 40001 while a cursor with more than 2,048 rows is open.
- **COMMIT validates the query**, without the rows that it skipped. A new job that sorts before the claimed one thus gives 40001, so order a queue by arrival.
- **A lock is a lease on the log leader.** It ends with its transaction or session, or 3 s after its gateway stops. A change of leader loses it, and another
  transaction can then receive the same row. At most one of the two commits; the other gets 40001. Make a job safe to repeat if it has effects outside the database.
- Outside BEGIN, a clause waits, skips or fails in the same way, and its locks end with the statement or pipeline. This claim needs no open transaction, and is faster:
  `UPDATE jobs SET owner = $1 WHERE id = (SELECT id FROM jobs WHERE owner IS NULL ORDER BY id LIMIT 1) RETURNING id`.
  Use one form for a queue: with a locking clause, this one waits for the first row, which workers of the other form keep locked.
- A clause locks all rows of its own query, also those of its OFFSET, those that a cursor has not fetched, and those that an enclosing query discards. It does not apply to WITH queries or to subqueries in expressions.
- Locks stay after ROLLBACK TO SAVEPOINT, except those of a statement that failed while it took them.
- A transaction can lock 250,000 rows (54000), and all together 500,000 (53000). No lock covers a table.

A clause gets 0A000 if its rows cannot be traced to rows of tables, as after most aggregates, `DISTINCT`, set operations or the stored rows of a materialized view. So does one with
`AS OF`, `SUBSCRIBE`, `CREATE TABLE AS` or `CREATE VIEW`; one in a correlated subquery whose rows are aggregated or tested by `NOT EXISTS`; and `SKIP LOCKED` outside the subquery that has the LIMIT.
