# K842: a query before SET ROLE got TM002

**Found by** the independent tester of the fixes of request ids, a model.

**Symptom.** An unchanged resubmission got TM002 at its first query, so the rest of its pipeline never ran.

**Cause.** The fix of K522 listed only the users of the queries that the commit validates.

**Fix.** The assignment of an id collects the user of each query under it, and every outcome lists them.

**Test.** `RequestOwnerTest.queryMayPrecedeTheRoleOfTheWrites`.
