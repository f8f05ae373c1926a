# age(timestamp) was one hour off for a skipped local time

**Found by** the independent tester of clients, a model, in a random comparison with PostgreSQL.

**Symptom.** `age(timestamp '2024-03-31 02:30')` in Europe/Berlin was an hour too short, and an UPDATE stored that value.

**Cause.** There was only an overload for `timestamptz`, and the conversion moves a local time that daylight saving time skips.

**Fix.** An overload for `timestamp`.

**Test.** `select-lists.sql` in `ScriptedStatementTest`.
