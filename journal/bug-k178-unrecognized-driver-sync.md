# A driver's Sync separated a write from its request id

The remainder of [K171](bug-k171-write-separated-from-request-id.md), found by the model that fixed it.

- **Symptom.** Outside BEGIN, if a query or a write follows the id and the driver then sends Sync, later writes can run without the id and without an error. That happens where pgJDBC splits a batch for its size or for generated keys. It also happens once the driver has prepared the statement after the Sync again, as for other parameter types, and behind PgBouncer, which shares statements and may give the two parts different server connections.
- **Cause.** The gateway receives the same messages as for a complete request that an unrelated write follows, and both of those must succeed.
- **Failed attempt.** The gateway computed the estimate by which pgJDBC decides to send Sync, and resumed the id if a pipeline ended there and the next one could be its continuation. Behind PgBouncer it refused the resubmission of a pipeline of 255 statements. The independent tester of the fixes, a model, showed three regressions from 0.3.0, so the change was reverted:
  - Two connections submitted one request of exactly 255 rows, and then equal batches without an id. Both batches ran as `id/2`, and one was acknowledged from the other's stored result, so its rows were lost.
  - Every batch with variable-length keys ends where the driver would split it, so the id passed to all later ones. `session_outcomes` omitted them, and they got TM004 after a look-up or TM003 after the retention.
  - Behind PgBouncer, a complete request of 255 statements got TM003 instead of its stored results.
- **Why no better estimate exists.** The messages of the two cases are identical. Resuming the id can lose an unrelated write, and refusing the write fails a correct program.
- **Simple mode.** The reverted change resumed the id only if the next Query had arrived, which the same tester showed to depend on packet timing. A session's id now always ends with its first write. The refusal of [K175](bug-k175-write-after-refused-request-id.md) still depends on timing: a Query that arrives after the previous response looks like a new call of a client that has handled the error, which must succeed.

The independent tester of clients, a model, found the same split in psycopg: a nested `transaction()` or `pipeline()` block sends Sync inside a pipeline.
A pgJDBC batch of 300 rows that was submitted twice left 345.

## Fix

The paragraphs above assume that a write after a complete request must succeed. Release 0.5.0 gives that up, because it is the only one of the
two outcomes that a program can repair. `RequestScope` has one invariant: once an id has applied outside BEGIN, every write needs an id until
the client sends RESET. No rollback undoes that. Behind PgBouncer the rest may reach another session, so whatever would open a request ends the
session instead. `SplitRequestGuard`, its recognition of pgJDBC's statement names and its test for pending input are deleted.

| Option | Why not |
|---|---|
| Refuse only after a replay or a refused id | A client that looks the id up and sends the rest anew causes neither, and mixed pools would fail only during outages |
| An id inside each statement | Every row of a batch has the same id, so an equal row after a split would pass for a resubmission |
| Refuse all ids outside BEGIN | It removes ids from DDL and split pipelines, and adds statements to the commonest request |
| Refuse only from the next Sync on | `id; INSERT; ROLLBACK; INSERT` would depend on where the driver sends Sync, and it needs a second flag |
| On a pooled session, also refuse a session's id inside BEGIN | It ends with its block if that writes or reads, so it is safe; only one that outlives its block ends the session |

- **Wrong guess.** The first version opened a request only when the assignment itself failed. `ProtocolFuzzTest` showed that the result then depended on
  queueing: in `INSERT; SET id`, a failing INSERT is reported while SET runs if it was queued, and makes the session skip SET otherwise. `FailedAssignments`
  therefore examines skipped statements too, up to a skipped BEGIN. The simulation of the protocol then found the same gap in the rest of a simple Query.
- **One rule fewer.** A block that `COMMIT; BEGIN` leaves open without a write kept the id only if the same pipeline had assigned it. It is as ambiguous as
  a Sync, so now it never does, and its write is refused. With that, the eight flags of `RequestId` became one enum.
- **Kept.** A session's id still survives "cached plan must not change result type" for the same statement. Without it, asyncpg and pgJDBC would turn their silent repetition into 25P01.
- **Tests.** `RequestIdScopeTest`, including 500 random scripts with Sync anywhere; `SplitRequestTest`, `BatchBoundaryTest` and `PooledRequestIdTest` with pgJDBC and PgBouncer.
  The tests that expected a write without an id to succeed after a request now expect 25P01, and success after RESET. The planted bug is `outcome-write-without-id`.

## Blocks that lose their id

An independent tester, a model, found three further ways to write without an id and without an error: a rollback to a savepoint that precedes the assignment, which
pgJDBC's `autosave` causes by itself; an error before `BEGIN; SET LOCAL id` in a pipeline that the driver then splits; and an assignment in invalid UTF-8.

- **Fix.** A block whose assignment was undone, failed or was skipped refuses writes without an id until COMMIT, ROLLBACK, the next BEGIN or RESET. A message that cannot be decoded is examined by its ASCII characters.
- **A fourth way.** Another independent tester, a model, ran 1,500 random scripts with and without one failing statement. In 17 the error made a write commit without its id: a block assigned
  a session's id for a later write and failed, and its COMMIT dropped the id. That COMMIT now opens the request, as it does on success. ROLLBACK does not, because it shows that the client knows.
- **Rejected: an id that survives the rollback.** It would name unrelated writes after a nested transaction was abandoned, and a look-up would call that request committed.
- **Rejected: opening a request.** BEGIN can fail under overload, and a pool that follows the manual sends no RESET. Its writes without an id would fail for the life of the connection.
- **Not decidable.** Behind a pooler that is not recognized, the rest of a split request arrives on another connection, as the messages of any other client. Only BEGIN keeps it on one connection, as for any setting in PostgreSQL. The manual and the README require that form there.

## Other poolers

No rule of the server closes that case by default. The second part of a split request is a write without an id on a session that has seen no id, and the first part is a complete request of the recommended form. Each must succeed
on a direct connection, so only the recognition of the pooler could separate them.

| Option | Why not |
|---|---|
| Accept an id outside BEGIN only from recognized drivers | In their source, Odyssey and PgCat send the startup parameters `user` and `database`, exactly as libpq does by default. That would refuse psycopg |
| Report the status "in a transaction" while a request is open, which makes every pooler keep the connection | Drivers act on it: psycopg would turn its next transaction into a savepoint. The recommended form sends no RESET, so the connection would never return to the pool |
| Refuse the writes without an id of all sessions of that user or address | It fails unrelated programs, and would need a call between gateways for each write |
| Refuse ids outside BEGIN until a connection declares itself direct | It is complete, but breaks every program that follows the manual of 0.4.0 |

The operator knows what the server cannot, so the setting `tidemark.pooled` applies PgBouncer's rules to a user or to the cluster.

## A declaration is required

An independent tester, a model, then repeated a write behind a transaction pooler of its own. Release 0.6.0 takes the last option of the table: an id outside BEGIN ends every session that is not declared direct.
An undeclared session otherwise stays what it was, including its look-up by session id. A named block whose BEGIN was skipped counts as an id outside BEGIN, because its rest would commit by itself.

- **Upgrade.** The refusal starts with cluster version 6, and `raise-version` refuses until the cluster has a declaration. The automatic raise of a new cluster, or of one from 0.4.0 or earlier, does not wait for one.
- **Sessions that are open meanwhile.** If only the value at the login counted, the raise would end every pooled connection that preceded `ALTER SYSTEM`. So `UndeclaredSession` reads the declaration at each use, and refreshes the catalog before it refuses.
- **Cost.** Programs that set ids outside BEGIN need the declaration.
- **Tests.** `UndeclaredSessionTest` and `ClusterUpgradeTest`. The other tests declare their connections direct.
