# A duplicate key was reported for the wrong statement

Found by the independent tester of commit, a model.

- **Symptom.** In a staged pipeline the failing INSERT got its CommandComplete, and a later one its 23505.
- **Cause.** The stage does not tell which statement inserted a key, and the last candidate was blamed.
- **Fix.** After the stage has reported a duplicate, the statements probe their keys in order. This also happens if a later statement fails with another error.
- **Cost.** One round of probes, only when a duplicate exists.
- **Test.** `TransactionScenarioTest.stagedPipelineFailsAtItsFirstDuplicateKey`.
