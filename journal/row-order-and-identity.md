# The order and identity of rows

## Problem

Checks against PostgreSQL found nine kinds of wrong answers in planning that 8 seeds of the random comparison had never shown. Most had one cause:
operators work on multisets, and wherever SQL needs to know *which* row or *in which order*, the planner had improvised.

| Need | What release 0.2.0 used | What went wrong |
|---|---|---|
| A random value for each row | A counter in arrival order | Two copies of a subtree (a domain, a full join, a WITH query) disagreed. Some copies were refused, others lost rows |
| The same, in a correlated subquery | The counter of the subquery's own rows | One value for all outer rows |
| The order of `array_agg`, LIMIT, windows | The values themselves, or the ORDER BY of a lone subquery | Stops were stored sorted, and two arrays paired different rows |
| The first row of ON CONFLICT | The counter | ORDER BY was ignored |

## Options

| Option | Why not, or why |
|---|---|
| Make operators keep their input's order | A retraction has no position, so a write that catches up and a materialized view would lose it |
| Evaluate a shared subtree once, and buffer it | Plans become graphs, the buffer can be as large as a table, and lookups by key into the subtree end. It gives no order |
| Derive sort keys from the relation (`RowOrders`) | Chosen. Primary keys, group keys, ordinality and branch numbers form a total order that is a function of the data |

The same keys are the identity that a volatile call hashes, so random values need no state, and every copy agrees. That removed two refusals.
No stored record changed: a plain view keeps its order as a top-k without a limit.

Costs: an unordered `array_agg` now carries the key of each row. A LIMIT over a set-returning function of a table sorts, so the top-k reads its driving scan
in key order through the function. A LIMIT over constants stays unsorted, because `generate_series(1, 2000000000) LIMIT 2` must end early.

`uuidv7()` is the exception: values that ascend need a rank and not a key. It keeps the counter for inputs that have an order. I first refused copies
of such a subtree, and one of 70 random seeds ran into that; they now get a rank by window, which holds the rows in memory.

## Order after a catch-up

A sort yields its first rows in order and later changes after them, so a row that arrived during a catch-up got the highest identity value.

| Option | Why not, or why |
|---|---|
| Evaluate again from scratch | Small statements do. A large one would never commit under steady writes |
| Renumber from the first misplaced row | Each random insertion stages half of the statement again, which no reservation covers |
| The same, and after 1,024 renumbered rows spread all rows over twice as many values | Chosen. Later rows find a free value nearby. 30 catch-ups of 20,000 rows cost under 60,000 updates (`DataflowCostTest`) |

In one run on a shared machine, 101,343 rows beside 200 random insertions/s committed in order at the second attempt, with a highest value of 201,486.

RETURNING needs no renumbering: its rows carry their sort keys, and are sorted when they are sent. My first version left ties unordered,
and the test then found identity values that disagreed with RETURNING among equal keys. Both now use the total order.

## Wrong guesses

- I first meant to add the outer row's identity in the decorrelator. It cannot tell `x IN (SELECT random() ...)`, which it sees as correlated, from a subquery that
  PostgreSQL runs for each row, and it sees the two copies of one IN at different times. The binder decides it instead.
- The shifted window columns looked like a fault of the decorrelator. The window had defined its input's column ids a second time, which was
  harmless until a lifted predicate carried the first definition past it. The validator's first rule is that no id is defined twice.
- A window over 50,000 rows took 169 s after the change, and I suspected the new sort keys. Each row carried its whole partition for one step, and batches had
  just begun to measure their rows. A set-returning function now drops the columns that only its arguments read.

## The random comparison

It had avoided everything whose result could depend on a plan, and that excluded order and volatile functions altogether. It now generates scalar subqueries
whose result is certain in PostgreSQL but reveals the evaluation, such as `count(DISTINCT (SELECT random() ...))` or the sum of products of two arrays.
On release 0.2.0, 24 of 24 seeds fail. Whole rows, outer aggregates and lost order end most seeds early; with those three switched off, 50 seeds
also showed shifted windows, shared volatile values, full joins, misaligned arrays and released keys, each in statements without any of the other kinds.
