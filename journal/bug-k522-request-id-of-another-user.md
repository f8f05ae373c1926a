# K522: a user could take another's request id, or its results

**Found by** the independent tester of privileges, a model.

**Symptom.** A user without any privilege set an id and ran `SET CONSTRAINTS`, or a write that failed inside a savepoint. The block committed, the id's owner got TM002, and the look-up said `committed`.
Separately, one login served two tenants with `SET LOCAL ROLE`. With equal ids, the second got the rows of the first, and its own write was dropped without an error.

**Cause.** Only statements were authorized, and these name no privilege, although their transaction gets an outcome. The digest of a statement held the login, and not the current user.

**Fix.** Every commit under an id needs what a look-up needs: the privilege to write some table, for the current user or the login. A privilege on a sequence no longer counts.
The check is at the commit because too many statements can give a block an outcome. Ignoring the id of such a user was rejected: under a stale catalog, a write that was just granted would run without its id.
From cluster version 6, the digest includes the current user if that is not the login. A query has no digest, so the outcome also lists a hash of each statement's user.
Without that, another user's first query under the id would get TM001, and take the request for its own. That remains so for outcomes from before version 6, as a rolling upgrade under the history checker showed.

**Cost.** One comparison for each commit, while the catalog is unchanged, and up to 6 bytes in the outcome of each request id.

**Test.** `RequestOwnerTest`.
