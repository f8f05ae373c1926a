# K200: a session's look-up of itself omitted a write that committed later

**Found by** the independent tester of recorded histories, a model.

**Symptom.** A write without a request id got 40003 while its gateway was cut off. `tidemark.session_outcomes` on the same connection did not list it, and it committed once the link to the leader returned. A client that repeated it applied it twice.

**Cause.** A look-up fences only another session. The barrier for the unanswered request had expired with the statement, so nothing stopped that request.

**Fix.** A session remembers the transactions that ended with 40003, and its look-up of itself first repeats their barrier. A fence would have ended the session at its next write.

**Cost.** One log entry for the first look-up after such an error.

**Test.** `SystemFunctionTest.lookUpOfOwnSessionStopsItsCommitsWithUnknownOutcome`.
