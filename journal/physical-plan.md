# One physical plan

## The problem

The optimizer chose join orders and access paths. The dataflow then made further choices while it built its operators: top rows
instead of a scan, look-ups for `min` and `max`, the expansion of a full join, swapped join inputs, aggregation on the replicas.
`EXPLAIN` printed the optimizer's plan and re-derived one of those choices, the join look-ups, with its own code. So
`ORDER BY created_at LIMIT 5` and `max(created_at)` were shown as full scans, although each reads a few rows.

## Options

| Option | Why not, or why |
|---|---|
| Teach the printer the other choices | A third copy of the rules. The one copy that it had already had to change whenever look-ups did. |
| Add physical nodes to `Plan` | `Plan` is stored in the catalog and imported again when a statement reads a view. Every choice would become a stored format, and views would keep the operators of the release that created them. |
| Let each dataflow node describe itself | Many nodes are closures over compiled expressions, and `EXPLAIN` is planned in `sql`, below `dataflow`. |
| **A `PhysicalPlan` in `sql`, derived from `Plan` wherever it runs** | Chosen. No stored format or message changes. The compiler and the printer are two exhaustive switches over it, so a new operator does not compile until `EXPLAIN` knows it. |

The rules moved unchanged, so no speed was measured; `DataflowCostTest`, which counts the rows that each shape reads, passed as it was.

## What stays outside it

- Plans that only an advancing dataflow needs, the look-ups of a join's left input and of changed groups, are planned on first use.
  Planning both directions of every join eagerly would take time exponential in the depth of the joins.
- Choices that depend on the data: whether a group is read whole or by its first rows, and whether a hidden table is recent enough to read.
- A replica picks the index for a read of first rows among those that it has built. It shares the test of an index's order with `EXPLAIN`.
