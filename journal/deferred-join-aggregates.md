# Deferred views: one group of an aggregate over a join

## The problem

A write that checked a sum in such a view carried the group's input rows, and the sequencer joined them again for every fold.
Above 2,000 rows it carried none, depended on the whole input table, and could not be folded: `guard_join_large` had no fold and
up to 2.2 mismatches for each commit. A read by key replayed every change of the inputs since the last maintenance.

## Options

| Option | Result |
|---|---|
| Replicas keep partial sums by join key, and no hidden table exists | Not built. Rows are spread by primary key, so 5,000 rows of 250 trucks still leave about 2,500 partial sums in 12 partitions |
| A new kind of carried read, with its own fold | Not needed, see below |
| Turn the anchors into the key condition of an accumulating read | Chosen |

Given the trucks of a hub, the group is `sum(...) FROM shipments WHERE truck_id IN (...)`. Requests already carried such reads,
transactions already added their own writes to them, and the sequencer already folded them through the tail's column index. The
protocol did not change. The stored group became a shortcut to the result of that read, on which nothing depends.

## Steps

1. Anchored reads, and one shared window of recent changes for each gateway. Mismatches fell to 0. In a profile of
   `guard_join_large`, reading and evaluating the 250 anchors was then two thirds of the session's time and over half of the fold.
2. The anchors are cached and carried as one packed value. Process CPU time per statement of `guard_join_large` fell from about
   2.1 ms to 1.1 ms, in single runs that were not alternated. The next cost was selecting the group's changes since the progress timestamp.
3. The group's value is cached too, and moved by the changes since its previous reader: 0.8 ms.

The gains of steps 2 and 3 for `guard_join_sum`, with 5 anchors, were not measured apart from the noise of single runs.

## Figures

One node with all roles and `pgbench` on the same four cores of a machine that other work overloaded; 200,000 shipments, 64 sessions,
Zipf 1.01, runs of 5 s after 22 s of warm-up. The versions alternated three times, each on a new cluster. All runs are shown.

| Shape | Before, per s | After, per s | p99 before; after, ms, worst run |
|---|---|---|---|
| `guard_join_sum` | 2,619; 2,335; 2,645 | 7,928; 6,433; 6,855 | 66; 33 |
| `guard_join_max` | 2,211; 2,323; 2,005 | 5,697; 5,028; 5,165 | 102; 49 |
| `guard_join_large` | 339; 288; 345 | 3,735; 3,485; 3,348 | 3,973; 71 |
| `read_join_view`, with 4,000 writes/s offered | 4,751; 4,421; 4,447 | 13,434; 9,922; 10,288 | 67; 41 |
| The writes that ran beside it | 1,872; 1,967; 1,867 | 3,964; 4,012; 4,020 | |

`guard_join_large` reached 0.47 to 0.54 of the rate of `guard_join_sum`. What separates them is linear in the anchors: each
statement builds, encodes, decodes, hashes and probes 250 keys, on the gateway and again in the sequencer. A key set that stays
encoded from the cache to the tail's index would remove most of that.

## Not done in these steps

[Reads of views by key](shared-view-reads.md) took these up.

- Groups with over 1,024 anchors, several groups in one read, outer joins, and aggregates of both inputs still use the probe of 2,000
  rows and the corrections of the whole view, so this design has not replaced those.
- Hidden tables are still maintained by one gateway, with one thread for each. Anchored reads never wait for it.

## Rules and constants at b39bb77a

A statement that selects up to 16 groups of an aggregate over an inner join first reads their *anchors*: the rows of the input that has the
groups' key, such as the trucks of a hub. A group is then the aggregate of the other input, the *facts*, over the anchors' join
keys. Its value is the stored group plus the facts' changes since the progress timestamp, which concurrent statements on a gateway
fetch once for all of them. If an anchor has changed since then, the workers aggregate the group's facts instead.
A gateway caches the anchors and the values.

A write carries the anchors and that value, and the sequencer adds the newer changes of those facts, so it is folded however large
or busy the group is. Only a change of the anchors' keys sends it back to its gateway.

This applies if the groups have at most 1,024 anchors with distinct join keys, the facts are one table, the aggregates read no other
column of the anchors than group columns, and no condition or group column can fail.
