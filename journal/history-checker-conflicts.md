# The history checker requires a cause for each 40001

**Problem.** The checker accepted any 40001 for a write. So no fault campaign could find K578 to K581, in which a statement failed because of unrelated DDL, a dropped index or an earlier rollback.

| Option | Verdict |
|---|---|
| Refuse 40001 only with autocommit | Part of the solution. It misses every false conflict of a block |
| Require a concurrent commit on one of the block's tables | Rejected unbuilt. At 300 operations per second there nearly always is one |
| Replay the aborted block after each commit that overlaps it (chosen) | It finds the commit that changed a received result, or shows that there is none |

**Rules.** `Conflicts` judges the cause in the message, also that of a TM004. A write that is not answered before its commit may get 40001 only if a fault has dropped its stage, or if it is large and cannot catch up.
`ConflictExplainer` replays a block that blames a result. Some commit must change that result, a locked row, or whether the write that was sent with COMMIT fails. A later job explains nothing after a claim that has filled its LIMIT.

**Wrong guess.** The first version took every statement in the pipeline of COMMIT for unanswered, and reported five conflicts in its first run. All ended with a query, which the server answers from the snapshot; pgJDBC only discards that result.

**What it still accepts.**

- A 40001 that blames DDL, if the block names a table that ever has DDL. Comparing times would add little, because those tables change every one to three seconds, and a failed or interrupted DDL statement changes the catalog without a recorded commit.
- Any related commit as the cause, if the block has received a data error or changed over 2,000 rows. SQLite does not reproduce the error's detail, which COMMIT validates, and a sweep is too slow to replay after each commit.
- A lost lock or a deadlock in any block with a locking clause, and the conflicts of a block that is submitted twice.

**Other excuses that were wider than the manual.**

| Excuse | Now |
|---|---|
| `SKIP LOCKED` may omit a row that arrived later | Only if the claim fills its LIMIT, or the block writes nothing |
| TM004 after any commit without an id | It must name a transient cause, which is judged as that error, and the first statement that has not run. A retryable SQLSTATE there is a violation |
| TM001 anywhere in a block that has some statement without a recorded result | Only at that statement. SAVEPOINT no longer counts as a write |
| TM001 with "this query cannot be repeated", even if its result had changed | Only after half the history retention, or for a table whose columns change |
| TM001 for any overlapping submission | Only if it names the other submission |

**Tests.** `HistoryCheckerTest` and `ResubmissionsTest` have an accepted and a refused history for each rule.
