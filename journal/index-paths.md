# Index paths beyond equalities and single bounds

## Problem

`EXPLAIN` showed a full scan for `IS NULL`, for `LIKE 'prefix%'`, and for any bound that comes from another table
(`created_at > (SELECT ...)`, `JOIN ... ON at BETWEEN s.departure AND s.arrival`). A row comparison used only its first column,
so a page of `(depot, position) > (1, 77)` read the whole depot. The cutoff of `ORDER BY ... LIMIT` had the same weakness.

## NULL tests, prefixes and row comparisons

All three became parts of the existing `AccessPath.Range`, and still evaluate to the two key conditions that workers and the
sequencer know. Read sets therefore needed no new case.

| Question | Options | Choice |
|---|---|---|
| The end of a text prefix | An upper bound as a text; the key bytes without their terminator | Bytes. A pattern in a parameter may have no prefix, and no text is above all others. With bytes that case becomes a plain scan at run time. |
| Row comparisons | Split `a > x OR a = x AND b > y` into two reads; one range over several columns | Both. One range keeps a LIMIT above a join cheap. The split serves the form that ORMs write out, whose two `x` are different parameters, and needed a top-k to move below a union. |
| How selective is `IS NULL`? | Like an equality; like any filter | Like any filter. `deleted_at IS NULL ORDER BY created_at LIMIT 10` would otherwise read every live row, where it used to read ten. |

`LIKE` can fail, on a trailing escape, and a scan evaluates conditions that can fail only after the others so that its errors do
not depend on its index. The path therefore adds a `starts_with` test, which cannot fail.

An index entry ends with the primary key, and workers already used that order. The planner now does too.

## Ranges in joins

| Option | Why not, or why |
|---|---|
| Make the bounds join keys, and output each right row once for each range | No change to the join, but memory grows with the output. A join that was only slow could run out of memory. |
| Read the left input first, and then the span of its ranges | Wrong when the join is itself loaded by keys, several times. |
| Track the union of the ranges as left rows arrive | Chosen. The join never holds more rows than before. |

The join then holds a superset of the rows that it needs, and which superset depends on history. That is harmless only if a
row outside a range can neither match nor raise an error; otherwise a retraction could cancel an error that was never
emitted. So the path is derived from conditions that cannot fail, these are evaluated first, a left row whose bound fails
reads everything, and a right input that can fail gets no such path.

Each range is one read, whereas keys are read in batches. A range that only narrows an indexed key is therefore used only if
the statement lists the left rows by primary key. Still missing: `LATERAL (... WHERE at > s.at ORDER BY at LIMIT 1)` reads the
whole range, not its first row.

## Results

Rows scanned in `SelectiveStatementTest`, 30,000 rows in 12 partitions, one run (the counts are deterministic):

| Shape | Rows scanned |
|---|---|
| `IS NULL`, 100 matches | 100 |
| `LIKE` prefix, 20 matches | 20 |
| A page of 10 after a row comparison, in either direction | 1,794: the slack of each partition's first rows |
| The same as an OR with two nonempty branches | 3,588 |
| Bound from a scalar subquery | 8 |
| Range join; range within a join key | 11; 11 |
| Correlated range for 20 outer rows | 67 |
| Join on an OR of two equalities | 3 |

The random plans of `DataflowPropertyTest` and `LiveTransactionPropertyTest` include these paths, so catch-up, fold and read
set are checked against evaluation from scratch. `index-paths.sql` compares the edge cases with PostgreSQL.

## Literals

Normalization replaced a literal only after a comparison, `+` or `-`, and in IN lists and VALUES. A typed literal, a function
argument, a LIKE pattern, an OFFSET or the `('5'::int)` that pgJDBC sends in simple mode made each text a cache miss. These are now
replaced. A literal in a grouping or sort key stays, and so does every equal literal in the statement: otherwise
`date_trunc('hour', at)` in the select list would no longer equal its key, and each execution would fail to plan before it fell
back to the original text.
