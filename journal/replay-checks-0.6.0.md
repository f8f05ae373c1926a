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

Seed 60401 also lists 13 differing results. Those that it printed are from its last 40 s, where the commits of cancelled requests are missing from the replay; that explanation was not verified. The two complete runs have no differing result, but each covers only one episode of faults.
The check must be repeated on idle cores.
