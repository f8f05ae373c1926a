# K242: a cancellation could fail the next statement

Found by the reviewer of the checks, a model, by reading the code after an unexpected 57014 in the history checker. No release had this bug.

- **Symptom.** The statement after a cancelled one could get its 57014 too. Only a unit test has shown it; 1,716 timeouts on a cluster did not.
- **Cause.** Since the fix of K77 a session has one `Cancellation`. The cancelled statement could end, and the next one wait, while `cancel` was still waking the waiters.
- **Fix.** `cancel` skips a waiter once the cancellation has been reset.
- **Sibling.** A timer thread that was suspended after a timeout's expiry could reach the next statement too. It now cancels only while its timeout is the session's current one.
- **Tests.** `CancellationTest` and `SessionActivityTest`.
