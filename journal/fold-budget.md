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

## Rules and constants at b39bb77a

The work of one request is counted in *steps* of roughly 10 ns, which depend on the request and the data and not on a clock. A
request that exceeds a budget gets a mismatch. Its gateway then catches up under a reservation, which leaves nothing to evaluate.

| Budget | Steps | Charged |
|---|---|---|
| Evaluation | 32,768, and 128 per statement | 16 per carried or changed row, 4 per row and operator, 1 per expression node and per 8 bytes of its value, and 1 per 2 bytes of a plan that must be compiled |
| Scan of the tail | 524,288, or 16 times that on a retry | 16 per change, and the nodes of the read's filter |
| Filters of a reservation | 256 per row and read, up to 1,024 | A row that needs more, or for which a filter fails, is deferred |

A reservation with more than 32 reads of a table merges those by equality and ignores their filters. If more than 32 remain, it covers the whole table.

Calls that can take more than linear time, such as `LIKE`, `replace` and `repeat`, pay for the square of their arguments' sizes
before they start. A statement that evaluates `format`, or `exp`, `ln`, `log` or `power` of a `numeric`, is never folded.
