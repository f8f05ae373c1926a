# A table with several UNIQUE constraints cannot be restored

Found by the independent tester of operations, a model.

- **Symptom.** The restore of a valid backup fails on a healthy cluster once it has loaded rows for 10 s.
- **Cause.** Blocks with several unique keys for each row are staged. The restore's coordinator sends no heartbeats, so the controller drops its stages as abandoned until a block runs out of attempts.
- **Fix.** A coordinator in an operator's process renews a lease, which keeps its stages and the history that it reads. Attempts have a growing delay.
- **Sibling.** Rows that violate a unique constraint, which invalid commits of 0.3.0 could store, also failed the restore. They are loaded with a warning, and the keys are rebuilt as in an upgrade.
- **Cost.** None known.
- **Test.** `RestoreTest.restoresManyUniqueConstraintsWhileClientsUseTheTarget` and `restoresRowsThatViolateAUniqueConstraint`.
