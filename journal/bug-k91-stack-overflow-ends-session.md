# K91: a stack overflow in a small write ends its session

**Found by** the independent tester of the fixes to views, a model.

**Symptom.** A one-row INSERT whose CHECK overflows the stack closes the connection without an error. 0.3.0 has it too.

**Cause.** The `StackOverflowError` ends the session's thread, because only other paths convert it to 54001.

**Open.** No fix has been attempted.

**Test.** An expected failure in `KnownExpressionIssuesTest`.
