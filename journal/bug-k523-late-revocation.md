# REVOKE and GRANT applied late

**Found by** the independent tester of access control, a model. After an acknowledged REVOKE, an open transaction on another gateway still read the table, in 20 to 29 of 30 attempts.
Inside one block, a revoked INSERT committed, and a granted one was refused.

**Cause.** A transaction asks the leader only for its first statement. Later ones were checked under the gateway's last poll, which is 50 ms old, or arbitrarily old if the gateway is cut off from the log.
`AccessControl` also ignored the transaction's own DDL.

**Fix.** Each statement is checked under the catalog that plans it, with the transaction's DDL up to that point, also when the commit validates it again.

A response of the leader is a lease of 150 ms from the start of its call. A statement that reads a relation asks the leader if the lease has ended. A pipeline with a revocation waits 165 ms between its commit and
ReadyForQuery. So a gateway that is cut off stops answering, too.

| Option | Why not |
|---|---|
| Ask the leader before each statement | Exact without a clock, but it adds a majority's round trip to every statement of every block |
| Do so only below `READ WRITE`, or for the first read of a relation | Misses a demotion and a second read, and restricted users are now the default |
| Let the revocation collect an answer from each gateway | Needs a lease anyway for a gateway that does not answer |

The lease compares durations on monotonic clocks, and tolerates rates that differ by a tenth. No write depends on it: a commit still validates its catalog.

**Cost.** 165 ms for a pipeline with REVOKE, DROP USER or a demotion. One read of the clock for other statements. A query of an open transaction now waits through a change of leader that takes longer than the lease.

**Test.** `PrivilegeTest.revocationAppliesToTheNextQueryOfAnOpenTransaction` and `privilegesOfATransactionsOwnDdlApplyToItsLaterStatements`. Both fail without the fix.
