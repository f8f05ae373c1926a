# Reads of views by key

This continues [deferred views](deferred-join-aggregates.md).

## The problem

At 512 sessions, reads by key reached 0.16 (`min` and `max`), 0.84 (a sum) and 0.86 (a join) of PostgreSQL's rate; the goal is 2.
The roofline is a read by primary key, which ran five times as fast: a session, one shared snapshot and one look-up.

| Shape | Where the time went, in profiles of one node with 12 partitions |
|---|---|
| Sum | 40% in the seeks of 12 partitions |
| `min` and `max` | 60% in three such reads, each to all partitions |
| `settle_with_max` | 45% in four such reads |
| `guard_join_large` | About 30% in decoding, encoding, hashing and comparing its 250 anchors, on the gateway and again in the sequencer |
| A view without anchors | Each reader passed all changes of the last 100 ms through the view's joins. With a left join that was 4 to 40 ms of CPU for each read |

## Options

| Option | Verdict |
|---|---|
| Partition partial aggregates by group | Exists as `result_table`. It costs every write a second stage, and lags after a sweep |
| A live dataflow on the gateway for each busy key | Not built: kilobytes of operators for each key, and only forward in time, while writes read at earlier timestamps |
| Push each change into the cached groups | Not built. The cache fills before the window of changes does, so moving a group when it is read loses nothing |
| **Cache the result of any reducing read, and move it with one shared window of changes** | Chosen. It sits below the operators, so queries, writes and plain aggregates all gain, and requests and folds are unchanged |
| Give a join view a history with the timestamp of each change, and cache it like a table | Not built: every transaction would need its own look-ups |
| **Share a hidden table's corrections, once for each timestamp** | Chosen for the views that have no anchors |

A window costs a gateway the table's whole write rate, which in `freight` is a hundred times its view reads. So each table has a
balance of what its window saved and cost, and a window that does not pay is closed. Misses earn an eighth, because a cold cache
has no hits.

## Steps

Single runs on four shared cores, in µs of node CPU for each statement, with 2,000 writes/s beside the reads of `shipments`.

| Step | Effect |
|---|---|
| The general cache, and a window without a lock | Sum 174 to 68, `min` and `max` 854 to 176, `settle_with_max` 1,523 to 537, join 173 to 156 |
| Anchors unpacked once for each value, and a key set that keeps its hash | `guard_join_large` 834 to 469, beside 435 to 345 for `guard_join_sum` |
| Up to 16 anchored groups | A guard on two hubs: 5,919 to 990 |
| Shared corrections | Left join 41,478 to 268; 10,000 anchors 1,167 to 179; a product of both inputs 771 to 232 |
| Equal queries at one snapshot evaluated once | The query's share of the `min` and `max` profile fell from 31% to 16% at 512 sessions. At 128 it gained nothing measurable, because only about 7 reads of 8 keys shared a snapshot |
| A left join stored as groups and an inner join | Its guard 1,704 to 518, and its read 268 to 160. The price is a read of all 20,000 groups: 101 to 357 ms against 29 to 52 ms unsplit |

A read of a join view also took a permit for scans, of which there are few. That was found by reading the code, and not measured alone.

## Figures

One node with all roles and `pgbench` on the same four cores of a machine at a load average above 50; 200,000 shipments, 128 sessions,
runs of 2 to 3 s after 26 s of warm-up. The versions alternated three times, each on a new cluster. All runs are shown. "After" also has
the cheaper folds of the same release, so the gains of the writes are not due to these steps alone.

| Shape, per s | Before | After |
|---|---|---|
| Read by primary key | 26,216; 24,362; 28,411 | 26,294; 30,284; 24,259 |
| `read_sum_view`, beside 50 INSERTs/s of 50 rows | 13,661; 12,692; 12,843 | 48,720; 38,486; 51,994 |
| The same with uniform keys over 2,000 groups | 16,126; 15,579; 13,610 | 44,329; 40,342; 38,190 |
| `read_minmax_view` | 2,871; 3,072; 3,051 | 24,515; 22,409; 23,067 |
| `read_join_view` | 11,357; 9,892; 9,774 | 15,307; 17,625; 14,865 |
| Read of an aggregate over a left join | 728; 619; 863 | 11,474; 9,623; 12,879 |
| Read of a group with 10,000 anchors | 2,054; 2,739; 2,892 | 24,157; 28,513; 24,726 |
| `settle_with_max` | 1,928; 2,023; 2,037 | 5,389; 5,052; 6,226 |
| `guard_join_sum` | 5,929; 5,764; 6,465 | 6,755; 7,474; 7,826 |
| `guard_join_large` | 2,503; 2,407; 2,956 | 5,650; 5,714; 6,740 |
| Guard on an aggregate over a left join | 2,031; 2,136; 2,840 | 7,044; 6,973; 7,435 |
| Guard on two groups of 250 anchors | 170; 215; 288 | 3,469; 3,612; 3,759 |

Before, the writes beside the `min` and `max`, left-join and 10,000-anchor reads reached a third to a half of their 2,000/s; now they keep up.
`guard_join_large` has 0.76 to 0.86 of the rate of `guard_join_sum`, against 0.42 to 0.46.

On nine nodes, six of them workers, requests to workers for each read fell from 2.07 to 0.24 (sum, uniform keys), from 6.54 to 0.17
(`min` and `max`) and from 1.31 to 0.96 (join). They include those of the writes and of maintenance. Nine JVMs on four cores
give no usable rates, and 24 workers were not run.

## Maintenance

Hidden tables are assigned to all gateways by rendezvous hashing over heartbeats. The change of a join is linear in the changes of each
input, except the second input of an outer, semi or anti join, so six threads each take the changes of some partitions, and share nothing.

On the four cores, where only two helper threads are allowed, a DELETE of 1.5 million of 2 million facts was stored about 4 s after its
commit, twice, against about 5.5 s in one earlier run under a profiler. That decides little. At 40,000 inserted rows/s for 15 s the lag was
0.4 to 0.5 s. Reads by key at 200/s averaged 1 to 9 ms after the DELETE. In the 2 s that contained its commit they averaged 24 to 98 ms
for the join and the `min` view alike, as they had before, while reads by primary key took 2 ms. That stall was not traced.

## What limits it now

- A guard is bound by the sequencer's thread. Its fold has no hot spot: about 45% is evaluating the statement again, and a third is selecting
  and summing the group's changes in the tail. Only [a view that writers maintain](immediate-views.md) removes the latter.
- A read of an anchored group extends two windows, one after the other, although the anchors' table rarely changes. If the snapshot said when
  each table last changed, one of them would need no request.
- Uniform reads over more groups than the cache holds still ask every partition.
- A guard on a group with more than 1,024 anchors depends on whole tables and needs their reservation: 148 per s before, and 172 after.
  Carrying 10,000 keys would cost the sequencer more than the mismatch does.

## What was not deleted

The plan was that anchors replace older strategies. Only `StoredFragmentNode` and the lease went.

| Strategy | Why it stays |
|---|---|
| The probe of 2,000 rows | It is all that lets the sequencer fold a write on an anti join, or on aggregates of both inputs: 2,302 per s, against 172 from the hidden table for a large group. The stored count alone does not bound what a selective join reads |
| Corrections from all changes | Anchors need an inner join with plain facts. Shared, they are now as fast for queries |
| An anchored group's own corrections | They need no look-ups, and writes read at too many different timestamps to share a computation |
| `result_table` | Releases stored such views, so all but one flag would stay. It is also the only form that reads one partition for an uncached group |

## Rules and constants at b39bb77a

### Cached groups

A gateway caches the groups that its queries and writes read often: aggregates, whether or not a view stores them, and the first rows
that `min`, `max` and a `LIMIT` of up to 128 need. It fetches a table's changes once for all its readers, and moves a cached group to
each reader's timestamp with them. Such a read is as exact as any other, and asks no partition, however many there are.
Equal queries by key that start together, and so share a snapshot, are evaluated once.

A gateway follows a table only while that saves more than it costs: while it changes by fewer than two row versions for each
partition and such read, which is 12 updated rows for each read on 12 partitions. The groups take up to a sixteenth of its memory pool, at about 1 kB
each, and the changes up to an eighth. DDL empties the cache, and so does a write of more than 32,768 row versions for its table.

### Other reads

A read corrects the stored rows by all changes of the inputs since the progress timestamp. From about 30 reads by key per second, a
gateway computes these corrections once for all its readers, so that each costs one look-up in the hidden table. When maintenance is
more than 20,000 changed rows behind, such as after a sweep, a read by key is computed from the inputs' indexes, if that takes at most 160,000 rows. Other reads wait until maintenance reaches their timestamp, for at most 30 s, and evaluate the definition if its rows then still differ too much.
A query whose corrections take more than 512 reads, as those of a deeply nested view can, evaluates the definition if that reads at most 20,000 rows.

A write, or a query that follows a write in its transaction, computes the part of the view that it needs from the inputs if that
reads at most 2,000 rows, so that the sequencer can catch it up. Otherwise it starts from the hidden table, and catches up on the
gateway from the inputs' changes. It evaluates the definition whatever that costs if maintenance lags, a join lacks an index, or an
expression other than an output can fail. A write that reads a filter over one table applies the filter to that table.

A join without an equality on plain columns has no index, so each change of one input reads the other input whole.
