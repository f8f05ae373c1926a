# K243: a timeout ended its transaction after the rollback (open)

Found by the history checker, on three nodes that saturated three cores, as the leader was cut off.

- **Symptom.** A transaction ran an INSERT under `SET LOCAL statement_timeout = 3` in a savepoint. The transaction ended with that timeout's 57014 after 1.4 s,
  although the client repeats a ROLLBACK TO SAVEPOINT that times out. The report did not say which statement got it. It happened once in about 1,300 interrupted statements, after the fix of K242.
- **Cause.** Not traced. One candidate is the [timer's race](bug-k242-cancellation-fails-next-statement.md) in `SessionActivity`, which has been fixed since.
- **Failed attempts.** Scripts with the same statements had 1,781 timeouts without it, and the checker 808 more under 15 partitions.
- **Test.** The history checker's `interruption`. It treats this error as an expected failure, logs the statement's position, and still requires that the transaction wrote nothing.
