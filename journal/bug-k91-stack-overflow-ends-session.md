# K91: a stack overflow in a small write ends its session

**Found by** the independent tester of the fixes to views, a model.

**Symptom.** A one-row INSERT whose CHECK overflows the stack closes the connection without an error. 0.3.0 has it too.

**Cause.** The `StackOverflowError` ends the session's thread, because only other paths convert it to 54001.

**Fix.** An overflow inside RE2/J becomes an abort with 54001 where it occurs, so it takes the path of a cancellation and is never stored as a row's error.
The gateway's handlers that clean up after a failed statement also run for a `StackOverflowError` from another source.

**Test.** `CostlyExpressionTest.stackOverflowInASmallWriteKeepsTheSession`.
