# The inputs of a plan, and of a stored definition

## Problem

Three wrong answers had one cause: a plan used something that its cache key, or the code that planned it again, did not see.

| Symptom | The unseen input |
|---|---|
| After unrelated DDL, `timestamptz` literals were read in UTC | The context held only the settings of the first plan, and a missing time zone defaulted to UTC |
| `NOT IN ... AS OF` changed its answer after `SET NOT NULL` | The timestamp of the read |
| A view of constants was stale on other gateways | Only a read of a table checked the catalog version |

## Decisions

**Settings.** The context has all settings, as an object that copies nothing. It is narrowed to those of the plan only when it is sent
to the sequencer. Recomputing the subset after each replanning was rejected: the context is shared by all attempts of a statement.

**Constraints in the past.** The options were to keep every catalog version within the retention, to refuse reads from before any DDL, or
to let plans rely only on constraints that have always held. The first needs old catalogs on gateways and workers, for indexes that no
longer exist. The second would fail open transactions and resumed subscriptions after a harmless `ADD COLUMN`. The third costs one flag,
and also covers a transaction's snapshot, stored views and the workers' choice of an index order. Its price is that `NOT IN` keeps its
check for NULL on a column that became NOT NULL later. A name that meant something else at the timestamp cannot be handled this way, so
the catalog remembers when each name was retired, and such a read is refused.

**Columns that a view reads.** A first attempt derived them from the stored plan, top down. It failed, because `LIMIT` breaks ties by
every column, and these keys cannot be told from the user's. The binder now records the columns that the text names.

**Changed functions.** A materialized view retracts a row by evaluating its definition again, so a function whose results change would
corrupt stored views. The `json` functions, whose every result changed, got new identifiers (`#2`), and stored definitions keep the old ones.

**Regular expressions.** Listing the letters of `\w` explicitly exposed an endless loop in RE2/J's case folding, which the one-letter
pattern U+1C80 also reaches. Case is now folded in the translation. Dividing a match among groups exactly as PostgreSQL does takes
quadratic time, so the match is repeated with the opposite priorities instead, and refused if the groups differ.
