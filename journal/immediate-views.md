# Immediate views: built, measured, not adopted

The code is the commit "Commit the deltas of sum and count views with each write", which the next commit reverts.

## The problem

A write that checks a view must depend on it. With [deferred views](deferred-join-aggregates.md) it carries the anchors and the
group's value, and every fold selects the facts' changes from the tail and aggregates them. If writes kept the view exact, a guard
would read one row, and a fold would add a few deltas to it. The writers would pay instead.

## The design

It covers sums, counts and averages over one table, and over an inner equality join of two tables whose conditions cannot fail.

| Subject | How |
|---|---|
| Storage | The hidden table of additive rows that deferred views use. Additions commute, so writers never conflict on a group |
| Deltas | `ΔA ⋈ B + (A + ΔA) ⋈ ΔB`, for each statement, after it is evaluated. An UPDATE that changes no column of the view has none |
| Look-ups | The request carries them beside the statement's reads. Those by primary key come from the gateway's cache |
| Fold | If a fold changes a statement's rows, or a looked-up row has changed, the sequencer computes the deltas again. A look-up that the request lacks is a mismatch |
| Guard | One carried row. The tail keeps additions by key, and the fold adds them to it |
| Blind writes | Stay blind: the deltas are computed at the commit, and no result depends on them |
| Errors | Counted in the group's row, so they fail reads and no write |
| Sweeps | Workers sum each page to the columns that views read. The gateway joins that, stages the deltas, and corrects them in each catch-up. For a join, a concurrent change to a view's column is a mismatch and no longer a fold |
| Creation | Writers add deltas from the catalog change on. One later transaction adds the definition minus the stored rows, at any timestamp, which commutes with them |
| Own writes | A statement that follows a write to an input in its transaction evaluates the definition |

It passed the checks of `dispatch` and `freight` with its sweep, 60 s of `workload run history` without faults, `ViewSimulationTest`
and six of seven system tests of views and guards. `ViewShapesTest` waits for every hidden table to be rebuilt, which these never are.

## dispatch

Three nodes and the generator on an idle machine of 32 cores; 200,000 parcels, 512 sessions, 10,000 writes/s to the inputs of reads
and settlements. Each shape ran for 3 s, after a pass of 2 s over all shapes and 1 s of its own. The versions alternated three
times, each on a new cluster, and every run verified. Both were built on "Simulate views, their caches and maintenance, and queue
claims", so neither has the cheaper folds that followed it.

| Shape | Deferred, per s | Immediate, per s | Ratio of medians | p99 deferred; immediate, ms, worst run |
|---|---|---|---|---|
| `update_point` | 82,656; 78,684; 83,726 | 71,572; 75,773; 78,222 | 0.92 | 17; 19 |
| `update_from_join` | 25,623; 26,135; 27,645 | 21,784; 22,251; 23,214 | 0.85 | 53; 83 |
| `read_sum_view` | 113,551; 115,797; 117,566 | 111,277; 123,842; 125,781 | 1.07 | 9; 9 |
| `read_join_view` | 95,486; 108,595; 101,925 | 103,249; 111,876; 114,696 | 1.10 | 10; 10 |
| `guard_join_sum` | 20,946; 17,146; 17,700 | 27,058; 36,015; 28,682 | 1.62 | 101; 54 |
| `guard_join_large` | 9,383; 9,283; 9,263 | 16,869; 19,124; 17,194 | 1.85 | 123; 50 |
| `settle_balance` | 12,006; 12,324; 11,377 | 21,012; 23,070; 23,789 | 1.92 | 131; 60 |
| The mix of these seven | 15,923; 17,552; 16,376 | 39,429; 34,915; 39,963 | 2.41 | 279; 155 |

In one profile of `update_point`, on a shared machine, the deltas and their look-ups took 19% of the samples of the sessions' threads,
and 17% of the sequencer's.

## freight

The same machine and three nodes; the commit itself against its parent. The tables had scale 0.1 and the rates scale 1, with 2,500
sessions, 14 s of warm-up, 6 s of steady load and a sweep of 498,000 holds. The versions alternated three times, and every run verified.
The host took CPU time from the second pair of runs. The join of `freight` is a key join, so only its two views of counts are immediate.

| | Deferred | Immediate |
|---|---|---|
| Correction, steady, p50, ms | 2.6; 3.3; 2.8 | 2.3; 3.3; 2.9 |
| Correction, steady, p99, ms | 9.3; 11.7; 9.5 | 6.8; 18.4; 12.9 |
| Correction during the sweep, p99, ms | 31; 232; 48 | 132; 219; 37 |
| Ingest, steady, p50, ms | 7.3; 8.7; 7.7 | 6.5; 9.0; 8.0 |
| Read of a view, steady, p50, ms | 2.1; 2.5; 2.2 | 1.5; 2.1; 1.9 |
| Sweep, s | 0.63; 0.82; 0.70 | 0.58; 0.85; 0.76 |
| CPU time of the whole run, with the load and the generator, s | 810; 794; 773 | 688; 772; 715 |

The latency of writes does not differ beyond the spread of the runs. I had expected ingest to get slower. Reads of views were faster
in each pair, and the runs took about 10% less CPU time, for a reason that I did not profile.

## Large writes to the inputs of a join

One node on four cores of an overloaded machine, two alternations, so only large differences count.

| | Deferred, ms | Immediate, ms |
|---|---|---|
| UPDATE of the group column of one row that joins 50,000 facts, 6 statements | 4 to 14 | 105 to 378 |
| DELETE of 250,000 of 500,000 facts | 745; 527 | 896; 464 |

## The decision

Immediate views win where a write reads a busy view, by more than I had expected, and reads by key gain little, because gateways
already cache busy groups. On `freight` they are level. So they did not lose on these workloads, and the decision rests on other costs:

- **Every write to a view's columns pays**, whether or not any write reads the view: 8 to 15% of the highest rate of the UPDATEs
  in `dispatch`, and point UPDATEs must not get slower.
- **The cost of a point UPDATE has no bound.** It grows with the rows that its row joins, and past 8,192 of them it is staged.
- **They replace nothing.** `max` over a join still needs anchors, other aggregates need the replicas' partial results, and other joins
  need the maintainers. They would be a sixth strategy, of 1,300 lines, with a part in every path of a commit.
- A view becomes part of a write's plan. Creating one fails a running staged COPY with 40001.

Still missing from the code: the joined rows of a stage do not spill, a group key above 4 MiB is not handled, and no migration converts
stored views.

The median latency of `guard_join_sum` and `settle_balance` is the same in both designs, and only the tail differs. That suggests
that the gap is the cost of folding a hot group, which I did not profile. Keeping a busy group's value current in the sequencer, as
it does for the head of a queue, might then give deferred views the same fold at no cost to writers. That is not built.

If guards matter more than these costs, immediate views are the faster design, and this decision should be reopened. The comparison
on `dispatch` should then be repeated with the present folds.
