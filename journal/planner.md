# Parser and planner

## Problem

Every statement must become a plan of a few incremental operators, with no nested loops: a dataflow cannot run a subquery
once per row, because it could not then catch up from changes. The plan travels with commit requests and is evaluated again
on the sequencer, so it must be small and the same on every node. Text comes from clients, so no input may overflow the
stack or take exponential time.

## Columns: ids, not positions

The first contract had positional columns in expressions, with `OuterColumn(depth, index)` and `Subquery(plan)` nodes for
the planner to remove. Before writing it I listed what each rewrite would have to do: every pushdown, join reordering and
decorrelation step must renumber every expression above and below it, at every depth. With ids that are unique in the
statement, an expression stays valid wherever it moves, and a correlated reference is a column that no input defines.
The cost is a second tree (`Relation`), one pass that turns ids into positions, and one that turns a stored view back.
The two expression nodes were deleted unused.

## Subqueries

Options considered:

| Option | Why not, or why |
|---|---|
| Only the patterns that become semi, anti and left joins | Refuses `WHERE x < outer.y` under an aggregate or LIMIT, which is ordinary SQL. |
| Always join with the distinct outer values (the domain) | General, but reads the outer side twice. `NOT EXISTS` by key would have three reads, not two that overlap. |
| Lift the correlated predicates where possible, else use the domain | Chosen. |

`IN`, `NOT IN`, `ANY` and `ALL` have no operator of their own. Each is written as a three-valued formula over EXISTS tests,
and the general simplifier, which knows that NULL and FALSE both reject a row, reduces `IN` to one semi join and `NOT IN`
over NOT NULL columns to one anti join. A scalar subquery is `count(*)` and `min(value)` with the cardinality error in a
CASE, so it fails only if the value is used.

An error inside a subquery is an error row, which passes every operator. It therefore failed a statement even if a `CASE` or
`ON CONFLICT DO UPDATE` never read the value. Putting the guard into the join does not help an upsert, where it depends on the
results for earlier rows. So a subquery that can fail, and that not every row reads, runs over its domain and gets a
column for its error, which the reader raises. Other subqueries keep their plans.

What went wrong:

- **Domains grew exponentially.** Each domain copies the outer input, which contains the earlier subqueries and their domains.
  In the first differential run, 4 of 20 seeds hit the limit of 10,000 operators. A domain may be a superset, so it is now
  taken from below any operator whose subtree has more than 24 operators. After that change alone, 0 of 30 seeds hit the
  limit. Small inputs keep their selective filters, which is what makes the lookup cheap.
- **Two copies of a LIMIT could differ.** Ties are broken by the remaining columns, and column pruning leaves other columns in
  each copy. The random tests could not find this, because their LIMITs have a total order; I found it by reading how the
  operator breaks ties. Any tree that is copied now gets a total order first. My first version did that for every WITH query,
  which would have made `WITH batch AS (SELECT ... LIMIT 1000) DELETE ...` sort all matching rows; now the statement is bound
  again only if a WITH query with a LIMIT turns out to have two references.
- **Binding a WITH query once per reference** gave each `random()` in it its own call site, so a self-join saw different
  values. It is bound once and copied.

## ON CONFLICT

It is a join with the table. Two guesses were wrong:

- I first refused every DO UPDATE whose rows repeat a key. PostgreSQL refuses only if an earlier one of them took effect, so
  a batch of stale duplicates with a WHERE clause succeeds there. The differential test found it on seed 6.
- For DO NOTHING with several constraints, removing duplicates by one constraint after the other is wrong: a row can be
  removed by a row that is itself skipped later. That case passes all rows, in order, through one function.

## Join order without statistics

Statistics would make plans differ between gateways and over time, and would need their own maintenance under ingest. The
cost model only ranks key, index, range and scan. It cannot know that an unindexed table is tiny, but such a table is also
cheap to scan. Left, semi and anti joins are ordered together with inner joins, and a semi join on equalities can come first
as a DISTINCT, which is what `WHERE id IN (SELECT ... LIMIT n)` needs.

The plan tests showed one gap: a selective EXISTS with an extra inequality scanned the outer table. It now also drives the
join through a copy that has only the equalities.

Bounds for `timestamp_column < now()` were at first derived both here and in operator resolution; only the latter remains. The comparison test of
these bounds disagreed with PostgreSQL by one row inside a daylight saving gap; with its index scans turned off, PostgreSQL gives
our answer.

## Grammar

In SQL, a run of opening parentheses may start an expression, a query or a join, and a generated ALL(*) parser decides by
looking ahead to the matching one, caching a state for each shape that it meets. One linear pass over the tokens marks the
parentheses that open a query, after which the fast SLL mode is enough. Unsupported syntax is not in the grammar: a table of
word patterns around the failing token tells it from a mistake, which keeps the grammar near 250 lines.

CPU time per statement, from `PlanningBenchmark`, one run on an overloaded machine, so only the ratios mean much:

| Statement | Normalize literals | Parse | Plan |
|---|---|---|---|
| Point UPDATE | 3.6 µs | 8.5 µs | 41 µs |
| UPDATE with NOT EXISTS | 3.8 µs | 8.4 µs | 30 µs |
| INSERT of 1,000 rows | 0.87 ms | 2.1 ms | 4.5 ms |

A plan cache hit through normalization costs about a tenth of parsing and planning. I had expected to need a second,
hand-written scanner for it; at under 4 µs the generated lexer is enough.

## DDL under writes

A test that drops a unique index while sessions insert found that a write could fail with 42P01: a worker had already dropped
the constraint's hidden key table when the write, planned for the older catalog, probed it. The catalog check at the sequencer
never came into play, because the write failed before it got there. The coordinator now plans such a write again.

## What ORMs and migration tools send

I sent 85 lines of such statements to release 0.1.0, written from my knowledge of those tools and not recorded from them. The
refusals that seemed most likely to stop an application were fixed; the others still fail with a message that names the feature.

| Statement | Options | Choice |
|---|---|---|
| `TRUNCATE` inside `BEGIN`, as in `pgbench -i` | Keep the refusal; validate it like a query, and fail with 40001; let it catch up | It catches up. A read-dependent write is refused there because the client would see a result that a retry can change, and `TRUNCATE` has none. |
| `RESTART` of an identity | Reset the counter in the log; replace the sequence | Replace it. Gateways cache blocks of values by sequence id, so a reset would need to reach all of them first. |
| `DROP COLUMN`, a wider type | Rewrite the rows; change only the catalog | The catalog. Values carry their own encoding, and all integer types share one. |
| Window functions | An incremental operator; `array_agg` of each partition and a set-returning function | The latter, which needs no new operator and so works in writes and views at once. The price is that one changed row recomputes its partition, and that a partition must fit in memory. |

What went wrong: only the first table of a `TRUNCATE a, b` was buffered inside `BEGIN`, because blind writes had always had one
part. The scripted comparison missed it, since its join hid the second table's rows. Running the real `pgbench -i` twice found it.

## sqllogictest

`bin/test -pl system-tests -am -Dtest=SqlLogicTest -Dsqllogictest.files=REGEX` runs these files.
The corpus records what SQLite does. A record that differs is wrong unless PostgreSQL gives the same answer as Tidemark.

| sqllogictest files | Passed | Same as PostgreSQL | Unsupported | Wrong |
|---|---|---|---|---|
| `index/delete/.*` (14 files) | 160,942 | 0 | 0 | 0 |
| `evidence/slt_lang_update` | 24 | 3 | 0 | 0 |
| The other 11 files of `evidence` | 245 | 18 | 34 | 0 |
| `select[1-5]` | 10,706 | 0 | 0 | 0 |
