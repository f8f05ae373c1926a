# K473: a timeout was reported for an earlier statement with a costly call

**Found by** the independent tester of the fix of [K472](bug-k472-join-condition-ignores-timeout.md), a model. The fix of [K74](bug-k74-unmetered-functions.md) caused it, so no release had it.

**Symptom.** The last statement of an atomic batch timed out, and 57014 was the answer to an earlier one that applied `regexp_replace` to 40 KB. Nothing was written.

**Cause.** The earlier statements are evaluated again under a cancellation of their own, but costly calls poll the current memory context, which was the session's.

**Fix.** That evaluation has its own memory context. The helper threads of a parallel join still use the session's; the error then replaces the first result, as when the evaluation takes over 500 ms.

**Test.** The second case of `BatchTimeoutTest`, which failed without the fix.
