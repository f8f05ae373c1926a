# Indexes on expressions, and unique partial indexes

**Problem.** `CREATE UNIQUE INDEX ON users (lower(email))` and `... (truck_id) WHERE status = 'active'` got 0A000, which stopped ordinary dumps.

| Option | For | Against |
|---|---|---|
| A hidden generated column, added by a rewrite | The planner and ON CONFLICT need almost nothing | CREATE INDEX would copy the table, end its subscriptions, and be refused under a publication |
| The same column, computed when a short row is padded | No rewrite | Range deletions, staged rows and the overlay all assume a constant missing value. Each write path, foreign key actions too, would have to keep it current |
| Replicas find the expression in a read's filter | No new condition | Every call counts as fallible, so no range follows from such a filter, and a join has no filter to put its keys in |
| **A key condition over computed values** | Rows are untouched. A source without the index tests the condition on each row, so the index can only save time | No order from the index. The sequencer's tail tests each update of the table against such a read |

The last was built. `ComputedIndex` presents the keys as the columns of a table, so the rules for equalities, ranges and join look-ups are the existing ones.
Stored plans never hold such a path. A unique one computes its key table's row in `WriteExpansion`, with NULL outside the predicate, so uniqueness rests on the
existing key checks. A table with a unique constraint has no range deletions, and the others treat the index like any whose order differs from the range.

Writes and CREATE INDEX refuse a row for which an expression fails. Such rows can still exist at earlier timestamps, so everywhere else a failed key counts as NULL.

**Literals.** The plan cache turns `profile ->> 'ref'` into `profile ->> $1`. Whether that is the index's key is a condition on parameters, which the planner's probes
already answer for partial indexes. Keys with a constant such as `1.0`, whose equal values can differ, match only without parameters.

## What went wrong

- I ran the derivation of a batch under a work budget. A build resumes a batch after the current row, so the row that exhausted the budget had no entry. A tester (a model) found
  it by reading. Only the apply thread, which repeats whole transactions, has that budget now.
- `at AT TIME ZONE 'UTC'` was refused as mutable, because the call also takes the session's zone to resolve abbreviations. For `UTC` and region names, the key drops it.

**Not done.** `ORDER BY` through such an index. `ON CONFLICT` evaluates the expressions of all indexes for a proposed row that it skips, which PostgreSQL does only for the arbiters.
