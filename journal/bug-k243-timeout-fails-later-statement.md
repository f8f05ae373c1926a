# K243: a timeout ended its transaction after the rollback

Found by the history checker, on three nodes that saturated three cores, as the leader was cut off.

- **Symptom.** A transaction ran an INSERT under `SET LOCAL statement_timeout = 3` in a savepoint. The transaction ended with that timeout's 57014 after 1.4 s,
  although the client repeats a ROLLBACK TO SAVEPOINT that times out. The report did not say which statement got it. It happened once in about 1,300 interrupted statements.
- **Cause.** The [timer's race](bug-k242-cancellation-fails-next-statement.md): its thread was suspended between a timeout's expiry and the cancellation.
  A patched build shows that this gives the symptom. The original failure itself did not repeat.
- **Second cause,** found by the independent tester of clients, a model. Within a pipeline, a statement's timer ran on while the next statement was planned,
  even after ROLLBACK TO or SET had removed the timeout. The checker sends those commands alone, so this is not what it saw.
- **Fix.** The timer cancels only while its timeout is the session's current one. The first message after an Execute starts a new timer, and forgets an expiry that its statement outlasted.
- **Tests.** `SessionActivityTest` and `InterruptTest.removedTimeoutDoesNotCancelThePlanningOfTheNextStatement`. For the history checker this error is a violation again.

A script with such transactions ran on one node and three cores:

| Build | Timeouts | Later statements that got 57014 |
|---|---|---|
| Without the fix, patched to suspend the timer for up to 50 ms at that point | 31 | 10 |
| With the fix and the same patch | 9 | 0 |
| With the fix, patched to time out at a random poll of the cancellation, in search of an error that a transaction keeps | 17,351 | 0 |
| Without the fix, unpatched, beside three busy loops and with the timer's thread in the idle scheduling class | 1,235 | 0 |
| With the fix, likewise | 1,112 | 0 |

`InterruptTest.timesOutStatementAndStalledCopy` failed once because its COPY timed out before it started, probably while a cold JVM planned it. It now repeats a statement that does so after the full 50 ms.
