# A budget of work for folds

## The problem

A conflicting UPDATE of 3,000 rows with a quadratic subquery was small enough to be carried, so the sequencer evaluated it again.
All commits waited 27 s. The limits on a fold counted rows and bytes of input, which bound no running time. The same held for a read's
filter, which runs on each change in the tail and, during a reservation, on the rows of every other commit.

## Options

| Option | Result |
|---|---|
| A deadline | The sequencer is deterministic and the simulation depends on that. It also cannot stop one call of `repeat` |
| The gateway reports how long its evaluation took | The cost depends on the rows that the fold sees: `repeat('x', n)` is cheap until another commit raises `n` |
| A static bound from the plan and the row counts | Cannot bound `generate_series` or value sizes, and is far too pessimistic for joins |
| Folding on another thread | The result must be valid at the end of the tail, so the sequencer would wait for it anyway |
| **Counting steps** | Chosen |

Counting must not slow the gateways and workers, which use the same evaluators. An evaluator is therefore wrapped only if it is
*compiled* inside a budget, and operators pay through the cancellation poll that they already make once per row.

Charging after a call is too late for calls whose time is not linear in their result. Those pay for the square of each argument first.
The rule is an allowlist: any function of two variable-length arguments counts as quadratic unless it is listed as linear.

## Liveness

A first draft had one budget for the tail's scan and the evaluation. That would have starved the expiry of a table under heavy ingest: its
reservation does not defer the inserts, which it must scan. The scan has a larger budget of its own. A reservation defers any row whose
filter needs more than 256 steps, so what it lets through is cheap to reject in the next attempt.

## What remains

A cast of a short text such as `'1e130000'` to `numeric` is charged after it has run, once. A retry's scan can take tens of
milliseconds, as before. Groups of more than about 1,000 carried rows, which used to be folded, now take a reservation.
