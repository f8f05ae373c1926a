# Review of row locks and ordered identity values

By an independent tester, a model.

## Changed checks

| Check | Verdict |
|---|---|
| `HistoryChecker.checkLocks`, `HoldInterval` | As strict as waiting permits. It cannot see an overlap between the sending of one COMMIT and its timestamp; the simulation does. With locks that never conflict, a run of 25 s reported 2 violations |
| `LockAttempts`, first version | Too weak: [nearly every skip was excused](row-locks.md) |
| `LockAttempts`, second version | It excuses only a row that an overlapping query may have locked. It caught a lock that ROLLBACK kept, and a false 55P03 in one of two runs. A false skip in a tenth of the transactions survived two runs, which had about 20 such queries each on a saturated machine: a query slower than 1 s excuses all 8 rows for 10 s |
| `RequestAuditor` | Wrong: its resubmissions take locks that `LockAttempts` did not know, so a fault campaign reported a legitimate skip and a legitimate 55P03. They are now attempts too. The tester wrote this change |
| `LockFailoverTest` | Weaker: it passed when a new leader forgot the committed locks. A further test restores that |
| `LockingClauseTest`, `CursorTest` | Equally exact expectations of the changed behavior. The cases of whole-table locks became 0A000 or locks of rows |
| `LockHistoryTest`, `SimulatedHistory`, `CommitSimulationTest`, `ViewSimulationTest` | As strict. `InteractiveTransaction` does not demand a reason for the 40001 of a locking read |
| `SequenceCacheTest` | As strict |
| `InvalidChangeTest` | Stricter: exactly two reports |

## What was tried

On three nodes through psycopg, before and after the gateway's transactions were restructured. The finds are in [row-locks.md](row-locks.md) and [bug-restart-exhausts-smallserial.md](bug-restart-exhausts-smallserial.md).

| Test | Result |
|---|---|
| Over 100 shapes of query and 14 types of key: are exactly the returned rows locked? | Two finds |
| 47 interleavings with DDL, savepoints, cursors, deadlocks, key changes, limits and request ids; 36 overlapping resubmissions | Two wrong errors for a committed request, and no repeated write |
| 17 kills and pauses, 16 of the leader, under a queue, transfers and a lock without a write | Of 10,393 jobs none committed twice, and 21 were received twice. Of 575 holders that committed, no conflicting two had overlapped |
| 15,910 INSERTs in those runs: alone, in pipelines, in BEGIN, by COPY and by SELECT | No duplicate, and none below an acknowledged one |
| `CACHE`, `RESTART` and `TRUNCATE` during transactions and COPY; exhaustion; restart; restore | One find |
| 400 waiters on one gateway; waits of 80 s; cancellation; disconnects | Statements without a clause took at most 30 ms. A waiting autocommit write outlived its session |
| Sweeps with locking subqueries beside lockers of single rows | Exact sums, and one case of starvation |
