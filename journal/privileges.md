# Privileges

**Problem.** A gateway that may insert events could also drop every table.

| Question | Options | Choice |
|---|---|---|
| The three roles of 0.4.0 | Convert them to grants in an upgrade; or keep them as a floor | A floor, with `RESTRICTED` below. They also cover future tables, which grants do not, and a read-write user's check stays one comparison |
| The default of a new user | Nothing, as in PostgreSQL; or `READ ONLY`, as documented | `CREATE USER` keeps `READ ONLY`, because scripts rely on it. `CREATE ROLE`, which no manual mentioned, is PostgreSQL's |
| What a statement needs | Derive it from the plan; or record it while binding | While binding. The plan has the tables behind views, and lacks those that the optimizer removes |
| When it is checked | At the start; or also with each catalog that plans it | Also with each catalog, after planning. A check before that would pass for a table whose name another one has taken |
| Owners | One for each relation; or none | None. Ownership would have to decide every DDL statement and cascade, and one read-write user runs a team's migrations |

Each statement keeps the current user of its arrival, because it may be planned again after a later `SET ROLE`.

## Rules and constants at b39bb77a

### Users

DROP USER ends the user's sessions on every gateway with 28000, including idle ones, cursors and subscriptions. They receive no row
that is written after it, and a new user with the same name is another user. No write commits after its user was dropped or
demoted, even if its COPY, CREATE TABLE AS or transaction had begun. A new password does not end open sessions.

The functions that look up or purge outcomes and that interrupt sessions have side effects. They and the lists of sessions use the caller's
latest role, so they need a log leader. Call them in FROM: a view, or a subquery inside an expression, that calls one gets 0A000, and
a WHERE clause or join filters the result but does not prevent the call. A purge in a read-only transaction gets 25006.

Change the initial password of `tidemark`. It is valid until a statement sets or removes that user's password, or drops the user, and never again.
The last administrator cannot be dropped or demoted, and a statement that would leave none with a password fails with 55000.

A failed login does not reveal whether the user exists: unknown names get a decoy salt, which is derived from the secret keys in
`admin.verifier` and from the random id of the log. Keep that file the same on all hosts.

### Grants

- A role adds to the grants, so revoking what a user's own role includes fails with 0LP01. Make the user `RESTRICTED` first.
- No write commits after its privilege was revoked, and a subscription ends with 42501 before any later row. Only its own user gets the recorded result of a request, and not after that user's gateway has learned of a revocation.
- `RETURNING` and `MERGE` always need `SELECT`, and a locking clause needs `UPDATE` on the tables that it locks. A default needs no `USAGE`, and `setval` and `RESTART IDENTITY` need `READ WRITE`.
- Whoever may write any table may look up outcomes. `tidemark.contended_keys` needs `READ ONLY`. Any user may take advisory locks. The attribute `REPLICATION` reads every publication, whatever the grants.
- Relations have no owners, so only `READ WRITE` permits DDL. Column privileges, `WITH GRANT OPTION`, default privileges and row security get 0A000.

### Files

| Files | Mode |
|---|---|
| `data-dir`, which holds rows and verifiers, and a local cluster's `logs` | `700`, set at each start, also on an existing directory |
| Backups, an archive directory's files, spill files, credentials and everything else that `bin/tidemark` creates | No access for the group or others |
| `node.key` and `admin.verifier` | Access for others is removed at each start; the group may keep it |

A node that must change a mode and cannot, because another user owns the file, refuses to start and names the file.
