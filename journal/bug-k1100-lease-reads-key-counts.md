# K1100: a large joined write with a foreign key ended with 40003

**Found by** an independent tester, a model, in a random atomic pipeline. Release 0.5.0 has it too.

**Symptom.** An INSERT ... SELECT joined an aggregate of a table that its target references, while others updated and deleted rows of that table. It failed with 40003 and an `ArrayIndexOutOfBoundsException`.

**Cause.** `JoinedRowLease` reads the changes of all reads of a joined table, to find the keys to lease. A `ReadSet` keeps the reduction of a read that counts keys, such as the check of a foreign key, so those changes were rows of a key and a count.

**Fix.** It reads them without a reduction.

**Cost.** Updates of other columns of the referenced rows are read too, once for each slow catch-up.

**Test.** `JoinedRowLeaseTest.sweepThatReferencesTheJoinedTableCommitsBesideItsDeletions` fails with that exception without the fix.
