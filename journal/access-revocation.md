# Revoking access

## Problem

Sessions knew their user by name, and looked it up in the gateway's cached catalog when a statement started. So a session that was
idle across `DROP USER a; CREATE USER a ADMINISTRATOR` became an administrator, a SUBSCRIBE never looked again, and a gateway's
cache could be 50 ms old. A missing verifier of `tidemark` meant "use the initial password", also after `PASSWORD NULL`.

## Options

| Question | Options | Choice |
|---|---|---|
| A user's identity | The catalog version at creation; the catalog's object id; a random number | Random. A restore resets the version, so it could repeat. An object id would make a cluster that has only users look like one that has had tables, which a restore refuses. |
| When to check | Ask the leader at each statement; poll; check each catalog that a statement is planned with | The last, plus polling for idle sessions. A write commits only under the catalog version that it was planned with, and a subscription's window comes with a catalog at least as recent. The check is exact and costs one comparison of versions. |
| The key of decoy salts | A secret in the catalog; the log's id; the keys in `admin.verifier` | The verifier: every secure host has it, also after an upgrade. A secret in the catalog would survive new credentials too, but an old catalog would need a write before its first login. The cost is that somebody who knows the initial password and its salt can compute decoys until the credentials are replaced. |
| Files | Set the mode wherever a file is created; close the directory | The directory, which also covers existing files, and a umask for the rest. |

## Wrong guesses

- We expected a terminated statement to end with one fatal error. The session reports the statement's error and ReadyForQuery first.
  That tells the client that nothing was committed, so we kept it.
- Marking an assigned password was not enough. The first administrative statement copied the initial verifier into the catalog, where
  it outlived new credentials, and a restore let the new cluster's untouched `tidemark` override the backup's.
