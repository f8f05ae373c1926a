# K120: a read-only block became writable inside a savepoint

**Found by** an independent tester, a model, from the code.

**Symptom.** `BEGIN READ ONLY; SAVEPOINT a; SET TRANSACTION READ WRITE` succeeded. PostgreSQL 18 refuses it.

**Cause.** Only a query or a write fixed the access mode.

**Fix.** An open savepoint does so too, and the statement gets 25001.

**Test.** `BlockStateTest.becomesWritableOnlyOutsideSavepoints`.
