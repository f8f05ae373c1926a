# K901: a large upsert that changed no row starved beside large updates

**Found by** the independent tester of large writes, a model. 0.5.0 has it too.

**How it showed.** An upsert of 20,000 rows whose WHERE clause excluded them all got 40001 after 19 to 37 s, while two sessions repeated an UPDATE of 15,000 of those rows.

**Cause.** Only a stage reserves its reads against younger stages. The upsert had large reads but no changes, and so no stage, and its catch-ups were too slow for a reservation of rows.

**Fix.** A transaction that cannot be folded opens a stage after its second mismatch, however few its changes are.

**Cost.** A round trip to open the stage. Younger staged commits of its rows wait for it. A catch-up of over 3 s still loses that reservation, and DDL and rounds of several transactions get none this way. In a simulation, twenty older stages that committed in turn still used up its twelve slow attempts.

**Result.** The tester's upsert committed in 4 attempts and 14 s, in one run on a loaded machine.

**Test.** `CommitScenarioTest.largeUpsertThatChangesNoRowIsNotOvertakenByStagedUpdates`, and the planted bug `reservation-needs-staged-changes`.
