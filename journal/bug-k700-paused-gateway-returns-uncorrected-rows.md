# K700: after a long pause, a large write returned rows that it had not written

**Found by** the independent tester of the core, a model.

**Symptom.** A staged `DELETE ... RETURNING` under a permanent id lost the response to its commit, and its gateway was paused beyond the outcome retention. It then listed a row that it had not deleted, and omitted one that it had. The table was right.

**Cause.** The outcome of a large result holds only the corrections for the writes that the sequencer folded in. For a permanent id they are in a second row, which expires. The remaining row looks like a commit without corrections.

**Fix.** If the output has no rows and the expiry has passed the commit, the statement gets TM001. The horizon is read after the outcome, so it covers whatever the worker had discarded.

**Cost.** One more request to the leader, after a lost response to such a commit.

**Test.** `CommitScenarioTest.stagedWriteReturnsItsRowsOnlyWhileTheirCorrectionsAreRetained`.
