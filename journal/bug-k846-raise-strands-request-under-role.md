# K846: raise-version stranded a request under SET ROLE

**Found by** the independent tester of the fixes of request ids, a model.

**Symptom.** A request that had committed in part before the raise got TM002 afterwards, and did not resume.

**Cause.** The fix of K522 changed the digest, and asked operators to finish their retries, which a serving cluster cannot.

**Fix.** The role is a mask over the earlier digest, which a replay removes for an outcome that lists no users.

**Test.** `OutcomeReplayTest`.
