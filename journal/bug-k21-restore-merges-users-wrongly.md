# A restore merges users wrongly

Found by the independent testers of operations and clients, both models.

- **Symptom.** After statements on the target's users, a restore revives the initial password, loses the role and settings of `tidemark`, or leaves no administrator.
- **Cause.** `RestoredUsers.mergeUsers` takes each user whole from one side. An entry without a verifier means the initial password, and nothing checks that an administrator remains.
- **Fix.** Users merge by attribute. Settings merge by name. `tidemark` gets the lower of its two roles, and a drop on either side ends its initial password. A result in which no
  administrator can log in is refused before anything is written, because adding one would raise a role or revive a password. Statements on users during the restore are merged too; they used to fail it.
- **Cost.** After such a refusal, the operator creates an administrator on the target and repeats the command.
- **Test.** `RestoreTest` and `RestoredUsersTest`.
