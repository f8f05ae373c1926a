# K351: `pg_sleep` did not sleep for recent rows, or in an aggregate

**Found by** a developer, a model, when an atomic batch returned without sleeping on a busy machine.

**Symptom.** 32 of 40 UPDATEs did not sleep for a row that another gateway had just acknowledged. `SELECT count(*) FROM t WHERE pg_sleep(v)::text = ''` never slept. The results were correct.

**Cause.** Only a session's thread sleeps. A write starts at a slightly stale timestamp, and the sequencer folds in the newer rows. Workers compute the aggregates of one table.

**Fix.** A round that calls `pg_sleep` starts at the latest timestamp, and such an aggregate runs on the gateway. Rows that are committed while the statement runs may still be folded in without a delay.

**Test.** `SleepTest`.
