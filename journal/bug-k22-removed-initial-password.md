# An upgrade revives a removed initial password

Found by the independent tester of recovery, a model.

- **Symptom.** After `ALTER USER tidemark PASSWORD NULL` on 0.2.0, the upgraded cluster accepts the initial password.
- **Cause.** Release 0.2.0 stored the removal as a user without a verifier, which `UserDirectory.resolvePassword` reads as having the initial password.
- **Fix.** The stored user is the same after a removal as in a cluster that ran without credentials, and 0.3.0 rewrote it like one of its own. The other users show the origin, because only
  releases up to 0.2.0 gave them the id 0. With such a user, the initial password counts as removed if another administrator has a password. Without such an administrator it stays valid: a removal
  would lock everybody out, which is refused with 55000 today. The next statement on users, or a restore, stores the decision (`initialPasswordConfirmed`).
- **Cost.** In a cluster that 0.2.0 ran without credentials and that was secured later, the other administrator must give `tidemark` a password. If 0.3.0 has dropped all other users of 0.2.0, the
  stored users equal those of a cluster that 0.3.0 created, so the removal is known only if it was repeated, as the upgrade to 0.3.0 required.
- **Test.** `EarlierBackupTest` and `RestoredUsersTest`.
