# K506: now() differed between the statements of a transaction

**Found by** the independent tester who wrote an application on the system, a model.

**Symptom.** One transaction copied the holds with `created_at < now() - interval '6 hours'` to an archive and deleted them with the same condition. About a thousand rows were deleted without a copy.

**Cause.** Every current-time function returned the start of its statement, so the DELETE had a later cut-off. The manual listed that difference from PostgreSQL, but not this effect.

**Fix.** `TransactionClock` fixes the start where PostgreSQL does, which was checked on PostgreSQL 18: all transactions that start inside one simple Query share its time, and in the extended protocol each
has that of its first statement. The commits of split mode do not advance it. `StatementContext` carries the age of the transaction, which is zero and not encoded for a single statement.

| Option | Why not |
|---|---|
| Put the transaction's start into `startMicros` | Hidden row ids, `uuidv7()` and the order of sequence values need a time that advances with each statement |
| A new intrinsic for `now()` | Stored defaults hold the old one, and most of them mean `now()`. So the old one keeps that meaning, and `statement_timestamp()` is new |

The sequencer evaluates statements too, so both changes wait for cluster version 6. A transaction that started before the raise keeps the earlier behavior.

**Cost.** A few bytes for each later statement in a commit request. Earlier releases stored `clock_timestamp()` and `statement_timestamp()` as `now()`, so such a default must be set again, and such a view of 0.4.0 or earlier created again.

**Test.** `TransactionTimeTest`.
