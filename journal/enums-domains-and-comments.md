# Enums, domains, comments and currval

## Enums

Workers, stored plans, indexes and the change feed compare and print values without a catalog. `ADD VALUE ... BEFORE` must change none of them.

| Stored value | Verdict |
|---|---|
| The label | Rejected unbuilt. Every comparison and index key needs the declared order, so the catalog would reach into `KeyCodec` |
| An ordinal or a sparse integer | Rejected unbuilt. It is smallest, and would allow `RENAME VALUE`. But every plan that prints a value needs the current labels, also in materialized views, subscriptions and the feed's history, and the gaps between integers run out |
| A fractional sort key, a space and the label, as one string (chosen) | It sorts as text and prints by dropping the key. No operator, worker or file format changed. It costs the label in each row, and `RENAME VALUE` would be a rewrite, so that gets 0A000 |

Only input needs the labels. A `SqlType` therefore has them only where it parses: in a cast from text, in COPY and at Bind. All other types stay equal when a label is added or the
type is renamed, so open transactions and stored plans stay valid. Plain views with such a cast are refreshed. A materialized view or a check has derived or accepted rows under the
old labels, so `ADD VALUE` is refused while one exists.

What went wrong:

- `quote_literal` took any `String` for text, and printed the key. The comparison with PostgreSQL found it.
- A prepared statement keeps its converted literals, so a label of a rolled-back `ADD VALUE` would have been written. The first fix planned such a statement again from its text. Its plan then had a
  constant where it had had a parameter, and any DDL failed the transaction with 40001. The literals are now converted again and compared.
- Two transactions can add a label at the same position. The later one gets another key when its DDL is repeated, after its parameters were converted with the first. It fails with 40001.
- psycopg's `copy.rows()` had never worked on binary output of any type: it expects the header in the message of the first row.

## Domains

A domain in `SqlType` would have broken each comparison with a constant such as `SqlType.TEXT`. PostgreSQL reports the base type for results too, so a domain exists only in a column and in a cast.
The column has a copy of it, and the one function that checks a new row, `Guards.checkConstraints`, applies it, which covers COPY, MERGE, cascades and rewrites. The price is that `pg_typeof` and views show the base type.
`ALTER DOMAIN` would have to validate several tables in one statement and plan views again, and is not built.

## Comments

They are one map in the catalog. Indexes and constraints are keyed by name, because a rewrite gives indexes new ids and constraints have none. Each DDL step drops the comments whose subjects are gone.

## currval and lastval

Their main use is in a write, `INSERT INTO child VALUES (currval(...))`, where a function with access to the session cannot run. The session therefore passes its values as a setting of the statement.
The difficulty is that a write takes its values late, and may take them again:

| Case | Result |
|---|---|
| The INSERT is still queued | The reader evaluates the queue first |
| It takes new values after they were read | 40001 |
| A catch-up retracts the row with the last value | 0A000. The first version returned that value: 82 of 1,487 children of a concurrent `INSERT ... SELECT` had a wrong parent in the tester model's run, and none of 942 after the fix |
| It has a request id | 0A000. A resubmission is evaluated, and takes values, before its commit finds the recorded outcome |
