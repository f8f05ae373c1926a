# The fault campaign

[docs/promises.md](../docs/promises.md) has the commands. Each round before release 0.1.0 was twelve runs of 540 s, each on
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

## Release 0.1.0: stalls and power losses

These figures were in the manual of that release, and have been replaced there by those of 0.2.0.

| Load | Faults | Count | Median | Worst |
|---|---|---|---|---|
| `history` campaign, a482dfb | The leader | 43 | 0.74 s | 1.19 s |
| `history` campaign, a482dfb | Another node | 20 | 0.04 s | 0.56 s |
| `freight` at scale 0.1, c9a839e, five machines with all roles | The leader | 11 | 0.67 s | 1.52 s |

Four runs on 11df92a, 5c27f11 and a482dfb had 16 power losses of all nodes and 3 of two nodes, with no violation. Writes resumed within 12.8 s.

## Release 0.2.0

The commit path was rewritten while these ran, with the [extended checker](history-checker.md#what-the-first-version-could-not-see). All runs shared
one machine of 32 cores with builds and benchmarks, at a load average of 80 to 330 and at lower priority than some of them. The campaign is
therefore a seventh of the size of an earlier round, and its stalls say little about an idle machine.

| Commit | Runs | Statements | Faults | Violations | Stall after a fault of the leader, median / worst | Sweeps above 10 s |
|---|---|---|---|---|---|---|
| ae3ad4f, 4c02908, 9e52d5c | 3 | 513,393 | 46 | 0 | 0.73 / 1.07 s | 24 of 702 |
| b8ce537, heaps of 448 MB | 1 | 102,714 | 11 | 1 `node_crash` | | |
| abd1ff8 | 4 | 929,116 | 64 | 0 | 1.08 / 1.72 s | 108 of 797 |

One more run, on 8021f55, ended without a result after 88,370 statements, because we deleted its working directory. All 32 planted bugs were
detected at 20b0bbb, which differs from abd1ff8 by one JVM option. The upgrade from 0.1.0 was checked twice, to 44c89d8 and to abd1ff8.

### A request id that could commit twice

This was found by reading, before any release. The transactions of a pipeline share one outcome row, written at the last one's timestamp,
but the sequencer marked each id at its own. A request that read between the two saw neither. A session gets such a read timestamp by resubmitting
only the first transaction, twice in a few milliseconds. The checker resubmits whole pipelines, so it could not have found this. `SequencerTest` and the
planted bug `rule-8-shared-outcome-row` now cover it.

### A leader that ran out of heap

Heaps were made small to reach the join strategies for many keys. The leader then stopped with `OutOfMemoryError` while a follower
recovered from `old_disk`. Our first guess was the new heap structures of the row store, but release 0.1.0 crashed in the same way. Class
histograms showed only `byte[]`. A heap dump at the crash, with each object attributed to its shortest path from a root, gave:

| Owner, of 248 MB reachable in a heap of 368 MB | MB |
|---|---|
| JRaft's thread-local pool of `ByteBufferCollector` | 83 |
| The sequencer's tail | 42 |
| The log's entry cache | 31 |
| Small runs on the heap | 11 |

The pool keeps up to 256 buffers of up to 4 MB for each thread, whatever the size of the heap. `config/node.jvm.options` now turns it off.

| Version | Heap | Seed | Result |
|---|---|---|---|
| b8ce537 | 448 MB | 1201 | Crash |
| b8ce537 | 448 MB | 1202 | Verified, with a full heap and thousands of allocation stalls |
| 0.1.0 | 448 MB | 1202 | Crash |
| 289192f | 368 MB | 1203 | Crash after 29,000 statements |
| 289192f without the pool | 368 MB | 1204 | Verified, 92,000 statements |
| abd1ff8, which also counts the row store's new structures | 448 MB | 1201 | Verified, at less than half of the first run's rate |

These are single runs, so they do not show that the crash is gone. The limits of the tail, the worker, admission and dataflows still add up to more than
the heap, and no test fills them together. The manual asks for 1 GiB.

### Seen and left

- Under `freight` with log-only nodes, a killed leader's successor was elected after 0.1 to 0.2 s in the two cases that we traced, and corrections waited 0.9 and
  1.7 s. Release 0.1.0 had 1.8 and 1.2 s in the same script. We suspect sequencer code that the new leader has never run, but did not profile it.
- A sweep of 20,000 rows that joins a `max` view of a contended table takes 1 s alone, and often more than 10 s under the checker's load. Its
  read set is that whole table, so the limit on whole-table reservations is the likely cause.
- Eight small operations of the final campaign took 10 to 13 s. We did not trace them.

### The final commit

Two small fixes, renames and shared `fsync` helpers followed abd1ff8, so a reviewer, a model that wrote none of them, repeated both checks on 34d04c5,
once each. The changed helpers made the power loss the more important one. The five machines were installed by following
[the manual](../docs/installation.md), which needed no correction; they had no running systemd, so the unit's `ExecStart` line started the nodes.

| Commit | Run | Statements | Faults | Violations | Longest stall |
|---|---|---|---|---|---|
| 34d04c5 | One machine, seed 3001 | 407,923 | 27, of all 15 kinds | 0 | 18.8 s after `kill_all`; 0.82 s otherwise |
| 34d04c5 | Five machines, seed 3002 | 238,612 | 4 power losses of all nodes, 5 of one node, 2 partitions | 0 | 9.6 s |
| abd1ff8 | Five machines, with `freight` at scale 0.05 and 4 sweeps | 214,649 | 6 power losses of all nodes, 1 partition of the leader | 0 | 9 to 11 s; 22 s across two losses 11 s apart |

In the run of abd1ff8, `freight` had 671 unknown outcomes, all resolved. On the five machines, 13 sweeps of 34d04c5 reached the socket timeout of 20 s;
we did not trace them.

## The figures in the manual of release 0.2.0

### Fault campaign

```sh
bin/tidemark workload run history --data-dir "$(mktemp -d)" --nodes 5 --duration 540 --seed 1
```

Commit 34d04c5 had one run of 420 s on five nodes, with `--seed 3001 --rate 700`, on a shared machine of 32 cores at a load average
of 17 to 89. It checked **407,923 statements under 27 faults, of all 15 [kinds](../docs/workload.md#faults), with no violation**. No operation took
more than 10 s, and the slowest recovery took 23 s.

The earlier commit abd1ff8 had these four runs, which together also injected every kind. They shared a machine of 32
cores with other work, at a load average of 100 to 330, and ran at `--rate 1000`, the last at 500. *Short* runs set
`worker-down-seconds=2` and `history-retention-seconds=20`, so that faults also hit re-replication and truncation.

| Seed | Nodes | `--memory-mb` per node | Seconds | Statements checked | Faults | Violations |
|---|---|---|---|---|---|---|
| 2001 | 5 | 2,000 | 510 | 153,506 | 15 | 0 |
| 2002, short | 5 | 2,000 | 510 | 377,122 | 16 | 0 |
| 2003 | 3 | 1,500 | 600 | 318,212 | 22 | 0 |
| 1201, short | 3 | 1,000 | 420 | 80,276 | 11 | 0 |
| Total | | | | 929,116 | 64 | 0 |

They include 43,192 resubmissions and 797 sweeps, of which 108 took more than 10 s. The slowest recovery took 93 s.
The sections above have the larger campaigns of release 0.1.0 and the bugs that campaigns found.

### Upgrade

Three nodes of release 0.1.0 with `freight` tables were killed with SIGKILL under `run history --url`, during a staged `COPY` and
a sweep, and started with commit abd1ff8. The history verified across the restart. Every replica had the same `freight` tables and
views, look-ups and resubmissions returned the same outcomes, the `COPY` left no rows, and a further `freight` run verified. This was
one run; `ReleaseCompatibilityTest` opens a small data directory of each release.

### Write stalls

The target is 1 s at the median and 2 s at worst after one node is killed, paused or cut off. The `history` run of 34d04c5 met both.
**On an overloaded machine, at abd1ff8, a fault of the leader missed the median, and in one `freight` run also the worst case.** On an idle machine,
[killed nodes met both](baseline.md#failover-on-release-020) under the full `freight` load; pauses and partitions were not timed there.

| Load | Load average | Faults | Count | Median | Worst |
|---|---|---|---|---|---|
| `history`, 34d04c5 | 17 to 89 | The leader | 5 | 0.71 s | 0.75 s |
| | | Another node | 3 | 0.03 s | 0.05 s |
| `history`, abd1ff8 | 100 to 330 | The leader | 7 | 1.08 s | 1.72 s |
| | | Another node | 10 | 0.09 s | 1.40 s |
| `freight`, first run | 200 to 330 | The leader | 7 | 1.74 s | 5.08 s |
| | | A worker or follower | 7 | 0.06 s | 0.21 s |
| `freight`, second run | 65 to 185 | The leader | 6 | 1.17 s | 1.58 s |
| | | A worker or follower | 6 | 0.04 s | 0.05 s |

For `history`, a stall is the longest interval in which no session receives a commit. The table omits `kill_minority`, whose
worst stall was 0.82 s at 34d04c5 (one fault) and 2.07 s at abd1ff8 (five), and `kill_all`, which stalled writes for 16 and 19 s at 34d04c5.
For `freight`, it is the highest latency of any correction, from the progress lines. Those runs had the rates of scale
0.1, the tables of scale 0.02, and one gateway, three workers and three log replicas, which were killed or paused. Both verified, and their sessions
saw no error, retry or unknown outcome.

### Power loss

A killed process keeps its page cache, so only a power loss shows that writes are synced before they are acknowledged. Start
five nodes on [separate machines](../docs/installation.md), run this on another, and cut the power while it runs:

```sh
bin/tidemark workload run history --url "$URL" --duration 450
```

Commit 34d04c5 had one such run, installed from the archive on five virtual machines of 4 cores whose unsynced writes are discarded, with
heaps of 4 GiB and TLS between all processes.

| | |
|---|---|
| Load | `history` for 380 s with `--seed 3002` (238,612 statements) |
| Faults | Power loss of all nodes 4 times, one of them during a partition; of each node alone once; two partitions that cut off the leader and one other node |
| Result | No violation |
| Stall | At most 9.6 s, including about 2 s until the nodes were restarted |
| Slow operations | 70 small operations reached the client's socket timeout of 20 s after a power loss or a partition. Of 152 sweeps, 22 took more than 10 s, and 13 of those reached that timeout. |

[The section above](#the-final-commit) has a run of abd1ff8 with `freight` as a second load.

As a control during the development of release 0.1.0, a preloaded library made `fdatasync` do nothing. After one power loss the replicas reported their disks as damaged and
refused to serve, and the checker failed.

### Overload

```sh
bin/tidemark workload run freight --url "$URL" --scale 2 --warmup 3 --duration 20 --sweeps 0
```

Five machines of 4 cores (commit c9a839e, before release 0.1.0) ran these loads one after the other, once each. They sustain a little less than scale 0.6, at
which ingest starts to lag. Every run verified, and no request was refused: each session waits for its answer, so the backlog stays in the client.

| Scale | Corrections offered per second | Completed per second | p50 |
|---|---|---|---|
| 0.3 | 1,800 | all | 20 ms |
| 0.6 | 3,600 | all | 56 ms |
| 2 | 12,000 | 3,300 to 13,000 in the seconds sampled | 8.3 s |
| 0.1, afterwards | 600 | all | 11 ms |

## After release 0.2.0: transactions, request ids and long faults

These runs used the [extended checker](history-checker.md#extending-it-to-the-faults-of-release-020) on three nodes, while the server was still changing. The local ones
had 4 cores for the nodes and the generator together, and `-XX:TieredStopAtLevel=1` for the nodes, so they are small and their stalls say little. Runs that
stopped on a feature that was still missing, or on a [false alarm](history-checker.md#where-the-checker-asked-for-more-than-is-promised), are not listed.

| Server | Where | Statements | Faults | Violations |
|---|---|---|---|---|
| 482cdce, without `alter_table` and `for_update` | Local, `--retention 20` | 47,328 | 9, with `long_pause` twice, `long_log_outage` and `overlap` | 0 |
| 6028c0f | Local, `--retention 20` | 46,502 | 8, with `long_partition`, `long_worker_outage` and the disk faults | 0 |
| fdbdbd9 | Local, `--retention 20` | 24,519 | `clock_jump` 8 times, once by +174 s on the leader; no timed id was refused early | 0 |
| 685d737 | Local, `--retention 20` | 29,920 | 8, with `long_pause`, `long_log_outage` and `overlap` | 0 |
| 685d737 | The fault run of `.ci/run`, on 2 cores, with the default JIT | 2,972 | 1 `overlap` | 0 |
| 18716c2, without `alter_table` and `resubmitted_ddl` | Separate machines of 8 cores, TLS | 96,548 | Power loss of all nodes 4 times, once during a partition, and of each node once | 0 |
| 6028c0f | The same | 126,113 | The same, with two nodes losing power 5 s apart | 0 |

After a power loss, writes stalled for at most 10.6 s. The runs on separate machines had neither `flush` nor `other_user`. In the last one, 11 of 148 sweeps
ended in a socket timeout or a lost connection; we did not trace them.

## The check before release 0.3.0

Three TLS clusters of six machines ran two rounds of 300 s under power losses, partitions and pauses, and one machine ran the self-contained campaign.
Five of the six rounds verified 1,060,020 statements. In the sixth all workers stopped, on a [fold across ADD COLUMN](interactive-transactions.md#folding-across-add-column).
The campaign's 196,205 statements had one violation: TM001 for the one RETURNING row of a small INSERT that had shared a stage with the large UPDATE after it.
We fixed the system in both cases, and left the checker as it was. At least 205 operations reached the 20 s socket timeout, mostly around power losses; they were not traced.

## The second check before release 0.3.0

The 20 s timeouts were clients of a gateway that had lost power; see [separate machines](separate-machines.md). With staging by reference and the shared view caches, three
history runs on seven machines verified under power losses of one node, a majority and all, as did `freight` with seven sweeps and an independent replay of 1,108 large writes.
One of two local campaigns had a violation that needs no fault: two overlapping submissions of one block both committed, after a DELETE that both rolled back to a savepoint had
given them different row counts. No data was wrong. The second COMMIT compared only the writes that were kept. It now fails if it undid any, because an outcome does not hold their rows.

## Release 0.4.0

### An independent record

The independent tester of the record under faults, a model, wrote clients of the wire protocol and a checker that replays every commit on PostgreSQL 18. Its 15 runs took 5,013 s on
3 to 7 nodes of one busy machine: seven on eb34ab80, six on cbe46d29 and two on 2d769776.

| | |
|---|---|
| Requests | 269,252, with 114,589 acknowledged commits, 1,272 unknown outcomes (all resolved), 13,318 resubmissions, 17,188 look-ups and 1,218 resumed subscriptions |
| Commits of note | 1,085 of DDL; 522 after a cancellation, timeout or refusal in a savepoint |
| Faults | 116 episodes, 90 with overlapping faults: 154 kills, 100 pauses, 104 network partitions, 84 imitated power losses (31 dropped unsynced data), 11 empty and 8 old disks, 4 damaged files and 1 failed `fsync` |
| Topology | 4 nodes added and 4 drained, 225 partition copies and 183 changes of leader |
| Result | No lost or repeated commit, wrong row or stale read in 1,617,716 checks. 72 checks failed: 54 for K470, 12 for K402 to K405 and 1 for K471; 4 were 40001 for blind writes before DDL, and 1 was the client's mistake |

The checker detected 12 of 12 corrupted records, 396 violations of release 0.3.0, and disks that ignored `fsync` for 0.3 s before a power loss. It was relaxed three times, for documented behavior.
It did not cover security, backups, upgrades, `force-rejoin`, clock jumps, most limits, or promises of time.

### The campaign

```sh
bin/tidemark workload run history --data-dir "$(mktemp -d)" --nodes 5 --duration 900 --seed 1
```

The first run, on 1c995707, **failed**. Its nodes and the checker shared eight cores of a machine with a load average of about 120, and in its last minutes those cores also ran other tests.
It checked 378,193 statements under 14 faults without a wrong answer, but reported `starvation` twice in those minutes. Both were this sweep, beside writes to the table below its `max()` view:

```sql
UPDATE history_bulk AS b SET age = (age + 1) % 100 WHERE NOT EXISTS (SELECT 1 FROM history_peaks p WHERE p.account_id = b.id AND p.weight > 4)
```

It reached the client's socket timeout of 10 s in three and four attempts. We did not trace it, and changed neither the system nor the check. The README lists it with K58.

The second run had the same seed, on 2454ea34, and could use all 32 cores beside the test suite. It verified 1,057,400 statements under 22 faults of 21 kinds.
No commit between the two changes how sweeps commit, so it shows only that the starvation depends on the load. A fault of the leader stalled writes for at most 1.1 s.

### The testers' scripts

Of the 209 scripts that showed the bugs of releases 0.2.0 and 0.3.0, 207 passed on e5cac776. The two others are K32 and K55.

## Rules and constants at b39bb77a

| Kind | Fault |
|---|---|
| `kill`, `pause`, `restart` | SIGKILL, SIGSTOP or an orderly stop of one node |
| `kill_minority`, `kill_all` | SIGKILL of the largest minority of the log replicas, or of all nodes |
| `absent_replica` | One log replica is killed, then all other nodes, which restart and run without it for 35 s |
| `empty_disk`, `old_disk`, `corrupt_disk` | A restart with no data, an earlier copy, or damage to every file or to one in each directory |
| `partition`, `one_way_partition` | One node is cut off from the others, in both directions or in one |
| `partial_partition` | Two nodes cannot reach each other |
| `slow_disk`, `failed_disk` | Each fsync of one node takes 50 to 500 ms, or fails with EIO or ENOSPC, which may stop it |
| `full_disk`, `failed_write` | One node sees no free space. With `failed_write` its files cannot grow either, which may stop it |
| `full_cluster` | All nodes see so little free space that writes are refused |
| `slow_node` | For 10 s, one node runs a quarter of the time |
| `clock_jump` | One node's wall clock jumps by up to 10 minutes in either direction, and then back |
| `membership` | A worker and log replica is added, and then drained |
| `overlap` | Three faults of the other selected kinds on three nodes, each injected before the previous one is repaired |
| `placement_overlap` | Three workers are added, and then drained. An `overlap` hits one of these changes, and all nodes are killed at the end of the other |
| `long_pause`, `long_partition` | A gateway is paused or cut off for longer than the retentions |
| `long_log_outage`, `long_worker_outage` | A majority of the log replicas, or every worker, is down for longer than the retentions |
| `kill_zone`, `long_zone_outage` | SIGKILL of all nodes of one zone, briefly or for longer than the retentions. They need `--zones 3` or more; otherwise `all` omits them |

`--retention` sets the retentions of outcomes and of history. With a `long_*` kind its default is 40 s, and such a fault lasts 20 s longer than that plus the clients' socket timeout, which
is a quarter of it and at most 20 s. Other faults last 2 to 5 s. About half of all faults hit the log leader. The seed fixes the order and
the parameters of the faults and each session's statements, but not their interleaving. The report gives the write stall
per kind: the longest interval in which no session received a commit.
