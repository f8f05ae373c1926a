# K1124: a key change became a bare INSERT if its publication was altered before COMMIT

**Found by** the independent tester of clients and connectors, a model. 0.5.0 has it too.

**Symptom.** A transaction changed a primary key, and another session then gave the table a publication of `insert, update`. The stream got only the insertion, so its consumer kept both keys.

**Cause.** A statement records changed keys only if its table has such a publication when it is evaluated. Its plan counted as unchanged by the DDL, so it committed without them.

**Fix.** `ExecutablePlan.isEquivalent` is false if the later catalog needs operations that the earlier plan does not record. An autocommit statement is then evaluated again, and a block gets 40001. Writes that cannot change a key are unaffected.
Recording the keys for every published table was rejected unbuilt, because it stages each such statement.

**Cost.** That 40001, also for upserts and MERGE, whose plans do not show whether they keep the key.

**Test.** `PartialPublicationTest.keyChangeIsEvaluatedAgainOnceItsPublicationOmitsOperations`. Without the fix its first COMMIT succeeds.
