# Range deletions

## Problem

In `freight` at test scale, a sweep of 5 million rows took 3.5 to 4.6 s. It raised a correction's p99 from 8 ms to between 27 and 56, and that
of the hold writers to as much as 856 ms. Every replica derived, sorted and wrote a tombstone for each row and index entry before the commit.
Each expiry did the same through the memtables, while the frontier waited.

## Measurements before the design

Nine nodes on 32 vCPUs, one run, steal 0.15. The steady p99 of a correction was 9.7 ms. Each row ran beside the 60 hold writers.

| Beside the load | Duration, s | Correction p99, ms | Hold writers' p99 | The same in the 3 s after it |
|---|---|---|---|---|
| Nothing | | 17.8; 13.8; 13.3 | 16.6; 12.9; 13.2 | 11 to 17; 10 to 16 |
| A count through the index, which then read each row | 0.98; 1.19 | 25; 28 | 28; 32 | 11 to 14; 9 to 13 |
| A scan of the same rows by primary key | 0.65; 0.59 | 25; 28 | 28; 34 | 11; 9 to 10 |
| The sweep | 4.3; 5.8 | 40; 35 | 238; 72 | 34 and 14; 189 and 21 |
| The sweep, throttled | 11.8 | 17.8 | 20.9 | 14; 21 |

- The hold writers alone add 6,000 commits/s, and with them 3 to 8 ms to the p99. That is the floor of any sweep.
- Even one unpaced scan of the rows doubles the p99. So nothing may read the rows before the commit, and what follows it must be paced.
- The same work spread over 12 s costs 4 ms. The cause is contention for processors, and no single stall.
- A hold writer sends every 10 ms on one connection. Once its mean latency nears that, its requests queue in the client, which turns a p99 of
  40 ms into hundreds. On a small cluster, samples of `tidemark.statements` showed no reservation of a sweep and no second attempt.

## Design

The stage holds one record, `RangeStaged`, and its commit deletes the rows that are in the range just before it. The rest of a stage stayed as it was:
the gateway's dataflow stays live, the sequencer folds, and both append corrections. Replicas use the corrections only for the row count, the bounds
of the primary keys and the sums of aggregates. The sequencer therefore needed two lines, and the tail none.

| Question | Choice | Rejected |
|---|---|---|
| Where reads hide rows | Inside `Snapshot`, for rows and indexes alike. Index-only counts, which came later, needed no change | A recheck in each reader, which every new reader can forget |
| How an index in another order recognizes an entry | It tests the row just before the deletion, which the entry must have belonged to | Comparing with the current row's key, which needs the index's definition in the store |
| Reinserted rows, whose timestamps merges erase | Each layer records the newest deletion that was applied to it | |
| Order of the history | By primary key: a scan within its bounds, or up to 65,536 keys sorted from the index if they are scattered | Index order, which a replica without the index would have to sort, and which changes the page tokens |
| Aggregates | Summed before the commit, outside checkpoints | After it, when reads of the view would wait or scan the table |
| Many ranges | A range absorbs those that it encloses. Past 32 others, workers decline, and the rows are staged | An interval map for each timestamp, whose memory is quadratic |
| Finding that a DELETE is large | It reads 4,096 rows first | Counting first, which costs every small DELETE a round trip |
| Further conditions | Bounds of the keys of single columns. The gateway derives them from the bound filter, in three-valued logic | The expression itself, which every later release would have to evaluate alike |

I first assumed that a scan without a residual filter is an exact range. Plans keep the whole filter, so no DELETE with a WHERE clause qualified. The
simulation's count of staged ranges showed it. `ExactRanges` now proves each conjunct from the key bounds, independently of the planner.

[Staging by reference](staging-by-reference.md) rejected "a frozen subset of predicates" as a second evaluator. These filters are not one: a replica only
compares stored keys, and a statement with a function still has that path.

Collapsing old deletions into one would shorten the manifest. I left it out, because the sum of their row counts then outlives the merge that removes
most of those rows, and would start that merge again and again. The list is capped at 8,192 instead.

After a range deletion a table's live size falls at once, and so does the watermark. `FullDiskTest` expected the history to be cut, but there
was now room for it. Its DELETE now has a function, and a second test deletes a range with 12 MiB free.

## Statements that stay staged

Three nodes on four busy cores, 1 million of 1.5 million rows, two indexes, three replicas. CPU samples of 2 ms, one run each.

| Threads that derive and sort | Before | After | Change |
|---|---|---|---|
| DELETE with `NOT LIKE` | 1,817 | 1,592 | Deriving alone: 679 to 369, with a cursor for ascending look-ups (`AscendingLookUps`) |
| UPDATE of a column without an index | 2,847 | 2,077 | Deriving: 629 to 383. Sorting: 2,083 to 1,594, by omitting the pairs that cancel in an index (`UpdatePairs`) |

In the same setting, the statement's own duration was 2.0 to 2.2 s with `NOT LIKE`, 0.32 s with `reason <> 'legal'`, and 0.12 s without a further condition.
The rest of the profile is flat: writing runs, encoding keys, and the log. The word-wise varints that followed were not measured by themselves.

## Results at test scale

All three runs on nine nodes met a host that withheld 6 to 10 of the 32 vCPUs, so **their latencies say nothing, and the goals for the p99 are not verified**.
In the first, the steady p99 of a correction was already 58 ms, and the hold writers fell seconds behind. The other two timed out before their reports.
The per-second lines of the third show a steady p99 of 32 to 146 ms, and five sweeps and a filtered one that each took under 2 s. No correction completed in its
last 3 s, just after the filtered sweep. That coincides with the timeout, which stops the cluster, but I have not confirmed the cause.

| First run: steal 9.9, all checks passed | Duration, s | Correction p99 in it; in the next 8 s, ms |
|---|---|---|
| Three consecutive sweeps | 0.74; 0.96; 1.00 | 67; 107 |
| With a further condition, then still staged by reference | 6.0 | 49; 242 |
| The UPDATE, before `UpdatePairs` | 11.2 | 159; 1,614 |

The pass over the other index counts each row as 512 bytes of merging. By that arithmetic it takes 5 s at test scale, so `--after-sweep 8` covers it.
The merge that frees the rows follows only when the history has expired, and was not measured.

Open:

- In the second run, two of five sweeps were followed after 7 s by one stall of 180 to 310 ms. I suspected a checkpoint, but it was [the generator's collector](background-throttle.md).
- A patch that is now [applied](background-throttle.md) lets the throttle count the bytes of a write that workers evaluate three times. The throttled sweep above suggests that it halves the p99 beside a
  large UPDATE, which would then take up to three times as long. The run that should have compared both timed out.
- Merges still rewrite layers whose keys ascend. A purge rewrites the oldest layers once half of their rows are deleted, and never drops a run by its bounds alone.
- A DELETE inside BEGIN, with RETURNING, or on a table with a UNIQUE constraint still stores its rows, so `MAX_DELETION_SPACE_BYTES` stays.

## Building on it

The log does not hold the deleted rows, as with a referenced chunk. `ChangeHistory.scanChanges` returns them as ordinary retractions, at positions that are equal on
all replicas, until `since` passes the deletion. A change feed that holds `since` therefore needs nothing more. A table that a foreign key references must
either fail `ExecutablePlan.deletesScannedRows`, or check the referencing table against the range.

## Rules and constants at b39bb77a

### In the gateway

| It needs | Otherwise |
|---|---|
| To be the only write of its transaction, and evaluated at its commit: with autocommit, and not inside BEGIN | The rows are staged by reference |
| No RETURNING clause, and no UNIQUE constraint besides the primary key | The same |
| A WHERE clause whose conjuncts each compare one column with constants, such as `created_at < now() - interval '6 hours' AND status IN ('done', 'failed')`. It may have about 30 values and 1,000 bytes | The same, also for a list of several keys of an index |
| Conditions beyond the range of an index or the primary key that pass at least an eighth of that range | The same |
| Fewer than 32 earlier ranges of the table that no later one encloses, and that no merge has removed yet | The same |

One replica of each partition counts the range, from index entries alone unless there are further conditions. The statement then catches up like any staged
one, and its corrections keep the row count exact. It waits before its commit only for the table's view aggregates, whose sums each replica computes.

### In a replica

A range deletion at a timestamp deletes the rows that are in its range just before it. It adds one record to the manifest.

| Keyspace | Method |
|---|---|
| Rows, and indexes in the order of the range | An older version in the range reads as a tombstone. A merge applies the deletions up to `since`, and records the newest of them in its layer |
| Other indexes | A background pass writes their tombstones as one layer. Until then a read checks each old entry against its row, and merges keep the table's old rows. A restart repeats the pass |
| Aggregates | Their deltas are summed before the commit, and corrected by the stage's chunks. After a restart in between, they catch up instead |
| History | Nothing is stored. A reader gets the rows in the range, in the order of the primary key |

Up to about 4,000 rows of a partition go into the memtables of the other indexes and the aggregates, so frequent expiry adds no layers. Each replica then
counts the range in the background, and compares the corrections with its history. A difference is a stale commit.
