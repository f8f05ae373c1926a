# K145: a subscription that reads no table ignored UP TO

**Found by** a review of the code, and reproduced by the fixer of expressions, both models.

**Symptom.** `SUBSCRIBE (SELECT 1) WITH (progress) UP TO t` ended with the progress of its start.

**Cause.** A subscription waits for a timestamp by reading its tables, so one without tables ended after its snapshot.

**Fix.** With `UP TO`, it polls the last commit timestamp. Without, it still ends after its snapshot, which programs use to read that timestamp.

**Test.** `SubscribeTest.queryWithoutATableEndsWithTheProgressOfUpTo`.
