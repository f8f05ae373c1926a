# K352: a large message that waited for memory ignored timeouts and cancel requests

**Found by** the fixer of memory, a model, by reading the code.

**Symptom.** On a full gateway, a parameter of 60 MB under a `statement_timeout` of 1 s got 53000 after 5.3 s. The wait lasts for as long as the queue advances.

**Cause.** The session's account had no cancellation, and a statement began only once its message was read.

**Fix.** The first wait for a message's memory starts its statement, and every wait of the account observes the session's cancellation.

**Sibling.** The rest of a failed COPY reserved memory only to be discarded. A refusal then reached the client as the error of its next statement. That data is now skipped unread.

**Tests.** `BackPressureTest.interruptsMessageThatWaitsForMemory` and `discardsRestOfFailedCopyWithoutMemory`.
