# K546: small differences from PostgreSQL

**Found by** the independent tester who followed up earlier suspicions, a model, and the independent tester of public SQL behavior, a model.

| Symptom | Cause | Fix |
|---|---|---|
| `jsonb_to_recordset` accepted an invalid value in an unused column | Each column is a cast, which the planner pruned | A condition that is always true reads all converted columns |
| `date_trunc` of infinity accepted an unknown zone | It shared the shortcut of `timezone` | It resolves the zone |
| `'March-3, 2020'` was a date | One pattern allowed any mix of separators | Two patterns |
| `least` and `greatest` accepted `json` | No check | 42883 |
| A negative `int` never equalled an `oid` | The comparison skipped the cast | It casts |
| A `"char"` printed a whole multibyte character | The value is a character, not a byte | Input keeps only the first byte, as the least character that starts with it, and output is its octal escape |
| RENAME CONSTRAINT undid SET CONSTRAINTS | The timing remembers a name | The rename records the new name, from cluster version 0.6 on |

**Cost.** A record function converts all its declared columns, and may convert a used one twice.

**Failed attempt.** Changing only the output left stored values as they were, but `ValueFormatsTest` showed that a value then differed from its own text. A stored non-ASCII `"char"` of an earlier release equals new input only after a cast to `text` and back.

The fixes of dates, `date_trunc` and `"char"` changed stored plans, so [K1140](bug-k1140-casts-changed-under-old-identifiers.md) replaced them.
That of `"char"` was then [undone](bug-k1182-cast-to-char-differs-after-raise.md), so this difference is open.

**Test.** `invalid-input.sql` in `ScriptedStatementTest`.
