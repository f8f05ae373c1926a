# The fault campaign

The figures of the current version are in [docs/promises.md](../docs/promises.md). Each round was twelve runs of 540 s, each on
a saturated virtual machine of 8 cores; speeds differ by up to a factor of 2 between those machines. From the third round on, five runs
had `worker-down-seconds=2` and `history-retention-seconds=20`, so that faults also hit re-replication and truncation.

| Commit | Statements | Faults | Wrong answers | Other violations | Stall after one node fails, median / worst | Sweeps above 10 s |
|---|---|---|---|---|---|---|
| 11df92a | 6,606,788 | 259 | 0 | 1 `no_recovery` | 0.57 / 1.53 s | 398 of 2,340 |
| The fix in 8d3badd, with a trial change to reservations | 7,526,315 | 304 | 0 | 0 | 0.59 / 1.34 s | 211 of 3,867 |
| c9a839e | 7,314,501 | 251 | 0 | 0 | 0.55 / 1.53 s | 234 of 4,241 |
| 5c27f11 | 6,709,559 | 251 | 0 | 0 | 0.27 / 1.56 s | 195 of 4,332 |
| a482dfb | 6,598,659 | 246 | 0 | 0 | 0.66 / 1.19 s | 164 of 4,670 |

## A restarted node that never served

After `kill_minority`, one node stayed in `starting` for two minutes and then did not finish its shutdown. Its log replica, its
partitions and its heartbeats worked, and it logged nothing. What had stopped, the gateway's first catalog and the closing of the
transport, both need the interactive event loop.

`KeyCondition` had default methods and the constant `ALL = new All()`. Initializing `All` therefore needs the interface, and
initializing the interface needs `All`. A node that restarts under load decodes its first scan and its first look-up on two
event loops at the same moment, and they can deadlock. We have no thread dump, so this cause is inferred; the hang has not
recurred. `no_recovery` now makes every node dump its threads.

Error Prone has a check for this pattern, but only between a class and its subclasses. `ClassInitializationTest` instead looks for
any cycle among the static initializers. It found this one and a second, in `Json`.

## View reads that hung after a clock jump

The checker verified these runs, but its log of slow operations had reads of a new join view that got no answer in 20 s: 12 in the
third round. Those that we traced followed a `clock_jump` on the leader.

When the leader's clock was behind the last timestamp, timestamps advanced by one per transaction, for up to ten minutes. Three
mechanisms measure time in timestamps: the lease of view maintenance, a view read that waits for the maintainer, and the polling of
a subscription. Moving each to the monotonic clock would have left the trap for the next one. Timestamps now advance at half speed
until the wall clock catches up (`TimestampClock`, tested in `BatchBuilderTest`). The price is that they stay ahead of wall time
for twice the length of the jump. The next round had 11 jumps on the leader and no such read.

## A read that waited for an index that no replica had

Twice in the fourth round, an `ORDER BY balance LIMIT 3` got no answer in 20 s. The checker keeps building and dropping the index
on `balance`. A page token is a position in one index. A replica without that index answered "unavailable", so the gateway retried for 30 s, although
a dropped or rebuilt index never returns. No fault is needed: `DroppedIndexTest` drops the index under an open cursor. The read now fails
at once with 40001, and in the last round only sweeps took more than 10 s. Continuing on the table would be better, but needs the token to carry the index's definition.

## Review of the checker

| Finding | Change |
|---|---|
| A target that crashed during a pause, partition, slow disk or clock jump was restarted without a violation. | Only faults that stop a node excuse a stopped node. |
| A node that had once been corrupted could crash at any later time. | It must have logged a corrupt log entry. |
| `corrupt_disk` had been weakened to one file per directory. | Half of the faults damage every file. |
| The `AS OF` draw had been narrowed after a false alarm. That was sound, because retention is defined in elapsed time, but it was also the first symptom of the bug above. Nothing read further back than 2 s. | `HistoryRetentionTest` reads one timestamp through a restart of all nodes until it expires. |
| Nothing required a sweep to survive a failover; the checker accepts a clean failure. | `SweepFailoverTest` |

## Seen and left

- A 20,000-row `INSERT ... SELECT` that overlaps another sweep still takes above 10 s at times on these machines. One catch-up
  takes 100 to 200 ms there, and reservations of a whole table are limited to 5% of the time. Such statements
  now [take turns](staged-statements.md#overlapping-statements).
- With views and indexes being built and dropped, a partition of 26 MB had about 300 run files, most below 10 KB. Copying it took 5 to
  13 s, and the slowest recovery took 111 s, against the checker's limit of 120 s.
- Twice, around a kill of two of five nodes, writes stalled for 2.2 and 2.3 s. Both runs had `worker-down-seconds=2`; we did not trace them.
- JRaft throws a `NullPointerException` (`curCopier`) when the leader repeats an InstallSnapshot that is still loading. The
  leader's next attempt succeeds.
