# K161: resubmitted rows under wrong columns

**Found by** the independent tester of clients, a model.

**Symptom.** A resubmitted `RETURNING *` returns its stored values under the current column names if DDL has changed those but not the list of types.

**Cause.** `ExecutablePlan` hashes only the result types, and `OutcomeReplay.hasSameColumns` compares that hash.

**Fix.** The signature of an outcome also holds a hash of each statement's column names, and stored rows whose names differ give TM001. The names are not part of a plan, so the sequencer's hash of the types stays as it is.

**Cost.** 8 bytes for each statement of a transaction that has a request id and returns rows.

**Outcomes of 0.3.0** have no names. Release 0.4.0 gave TM001 if the text may expand columns and the catalog's retired names showed a later change in one of its relations. But DDL discards the retired names that are older than the history retention, while the rows last for the outcome retention. Keeping them longer is no fix, since the earlier release may have discarded them already. Now every such statement gets TM001, which means committed. That fails a `RETURNING *` that the upgrade's restart interrupted, so the upgrade steps say to finish retries first.

**Wrong guess.** The new rule took every outcome without names for one of an earlier release. That of a session's transaction has none either, so after a lost commit response a RETURNING write without a request id got TM001 if its text had a `*`. The history checker found it under faults; the rule applies to request ids only.

**Test.** `ResubmissionTest.returnsStoredRowsOnlyUnderTheirColumnNames`, and the test of that name in `ReleaseCompatibilityTest`.
