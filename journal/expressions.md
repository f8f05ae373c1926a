# Expressions: repeatable evaluation with PostgreSQL's behaviour

## Problem

One statement's expressions run on the gateway, on workers, and again in the sequencer when a write catches up. All three
must compute the same values, a point statement has about a microsecond to prepare them, and the results must be those of
PostgreSQL down to numeric scales and SQLSTATEs.

## Closures, not generated bytecode

`bindContext` replaces parameters by constants for each execution, so that a filter sent to a worker is self-contained.
An evaluator is therefore built per execution, which rules out class generation; it was not built. A tree of closures
measured as follows for `column >= $1 AND column < $1 + 500` (one thread, JDK 25, three runs after two warm-ups, on a
32-core machine with a load average above 100, so the figures are upper bounds):

| Step | Time |
|---|---|
| Bind, fold and compile | 210 to 312 ns |
| Evaluate after binding (integer comparisons specialized) | 15 to 19 ns per row |
| Evaluate with the parameters unbound | 20 to 22 ns per row |

## Only intrinsics read the context

The start time, the seed and the settings are leaf nodes. A function that needs one declares it as a hidden argument
(`$now`, `$zone`, `$entropy`), so every function is pure. Folding, "does this view depend on the session?" and "which
settings does this plan read?" are then plain tree walks, with no volatility table that could be wrong. Random values hash
the seed, the call site and the row's identity, so a retry retracts exactly what the first attempt produced. A constant
that fails to fold becomes a node that raises when a row reaches it.

The same idea serves `regclass`: a cast embeds the names of its catalog version as a constant, and needs no catalog later.

## Casts that would hide an index

Integers of all widths share one representation, as do the text types, so their comparisons need no cast. A `date` or
`timestamp` column compared with `now()` does. Moving the cast to the other side is wrong: in the hour that daylight saving
time skips, 02:30 is a later instant than 03:00. The comparison keeps its cast, and gains a bound on the plain column from
the extreme offsets within two days. In a zone with a fixed offset that bound is tight.

## What the comparison with PostgreSQL found

The differential test was the cheapest source of truth; most of these were wrong guesses about its behaviour.

| Guess | Fact |
|---|---|
| `greatest` can pass its operands as an array | With array operands the result lost its array type. |
| `date_part` is `extract` converted to a float | It adds whole seconds and fractions as floats, and differs in the last digit. |
| `to_timestamp` rounds from the Unix epoch | It rounds from the year 2000, which moves a microsecond. |
| Accepting more date spellings is harmless | `2024-03-10- 02:30` was read as a date with a zone offset, where PostgreSQL reads a time. The parser now refuses a damaged separator, and the test demands that damaged input is refused or read alike. |
| A library logarithm is fast for any `numeric` | A query with `ln(1e131071)` and `log(1e-16000)` ran for five minutes. Arguments are now reduced to a short mantissa near 1. |
| A difference in the 1,114th digit of a power is PostgreSQL's error | Python's `decimal` agreed with PostgreSQL. The library's stored ln(10) is wrong after 1,072 digits, and is no longer used. |
| A CSV field `\.` is always quoted | Only in a table of one column. |

## `jsonb` keys

A `jsonb` value was first its canonical text, with a sort key that the binder wrapped around each comparison and ORDER BY.
Grouping, unique keys and arrays compared the text, so `1.0` and `1` were equal under `=` but formed two groups, and a
comparison could use no index. Wrapping the remaining uses would have needed a hidden column per key. Stripping trailing
zeros on input would have changed what clients read back. The value now has a class of its own, like an interval: the row
codec stores its text, and the key codec its sort key. The binder has no special case left.

## Driver queries

asyncpg's type introspection is a recursive CTE, and pgJDBC's `getColumns` uses `row_number()`. Incremental recursion and
window functions are far more work than these queries justify, so the parser replaces five known queries by equivalent
ones. The risk is a driver release that changes its text; the client tests run the real drivers to catch that.

## COPY

The reader finds a line, splits it in place, and parses integers and ISO timestamps straight from the bytes. For 67-byte
rows of six columns (two bigints, a timestamptz, text, an integer and a numeric), on the loaded machine above, it took 312
to 537 ns per row in the text format and 355 to 372 ns in CSV; writing took 685 to 1,300 ns.
