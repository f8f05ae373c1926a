# Replays of recorded histories on PostgreSQL, for 0.6.0

An independent checker, written by a model, records the requests of clients on three nodes under kills, pauses, partitions and disk losses, and replays the commits on PostgreSQL 18. The goal was three new seeds without a violation, with all 13 of its families of workloads. **That goal is not met.**

The checker was taught these changed rules:

- TM001 may replace a resubmitted query that no retained state determines, and every other resubmitted query must have the result of the commit (K531). The second half is stricter than before.
- TM004 may stand for a retryable error after a commit without an id (K509), or report a later error after an unavailable result (K532).
- After seed 60401: a read-only block may get the 40001 of [K530](bug-k530-old-rows-under-later-definitions.md) if its family ran DDL meanwhile. It already accepted another message for that.

All runs had three cores of a machine with 32, whose load average was between 100 and 210. The checker asks for one idle core for each family, and a node took up to 110 s to serve again.

| Seed | Build | Commits | Compared results | Resubmissions | Violations |
|---|---|---|---|---|---|
| 60401 | Before the fix of K843 | 2,345 | 11,721 | 2,200 | 235. The cluster did not recover within the checker's timeout, so it cancelled 190 requests, and never learnt their outcomes |
| 60402 | With it | 715 | 3,989 | 614 | 2 waits of over 70 s, and one 40001 of a write whose index was dropped, which is [K579](bug-k579-dropped-index-fails-write.md) |
| 60403 | With it | 2,499 | 11,310 | 1,400 | 24 waits of over 25 s |

**The 13 differing results of seed 60401 are artefacts of its abort.** Three cancelled requests had committed without the checker learning of it. With those commits added to the history, at timestamps that its subscriptions show or bound, none differs.

## Second series

These runs had four cores, mostly shared with a build or tests, at a load average of 90 to 300.

| Seed | Commits | Compared results | Resubmissions | Faults | Differing results | Long waits |
|---|---|---|---|---|---|---|
| 60401 | 9,412 | 39,481 | 4,588 | 16 | 5, see below | 2 |
| 61001 | 6,778 | 28,193 | 3,393 | 12 | 0 | 8 |
| 61002 | 4,899 | 22,503 | 2,994 | 11 | 0 | 11 |
| 61003, with the fix of K1032 | 7,179 | 31,210 | 3,817 | 14 | 0 | 12 |

- Four of the five were the checker's: two of its families create a view of the same name. The later runs rename one.
- The fifth was the documented 40001 of a read-only block whose table had been dropped, with a message that blamed a changed result. It now blames the definition.
- Most waits of 70 to 150 s in the first three runs were blocks with DDL, which was [K1032](bug-k1032-ddl-in-block-starves.md). After its fix, 11 of the 12 waits were DDL of 26 to 82 s, and one was a claim with a locking subquery of 88 s. Those were not traced.
- A first run of seed 61003 is not listed: it did not recover in time while another cluster ran on its cores.

A second model reviewed the taught rules. One is wider than the manual: it accepts TM001 for any query after a write, and for any reason after "cannot be repeated". In the first three runs, no TM001 of a query needed that.
No run has exited with 0, so the check of waits must still be repeated on idle cores.
