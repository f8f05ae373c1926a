# Roles logged in that must not

**Found by** the independent testers of access control and of applications, models. `CREATE ROLE r SUPERUSER PASSWORD ...` could log in without LOGIN. A role that was created with PostgreSQL's MD5 hash
logged in with the text of that hash.

**Cause.** The parser added NOLOGIN only if the statement named no role, because an administrator with NOLOGIN was unsupported. Any password without the SCRAM prefix counted as plain text.

**Fix.** CREATE ROLE always defaults to NOLOGIN. Such an administrator is now valid, and does not count as the last one. That needs cluster version 6, because a gateway of 0.5.0 would count it.
An MD5 hash gets 0A000, since no SCRAM verifier can be derived from it.

**Cost.** Stored roles are unchanged: nothing records whether LOGIN was written, and a verifier does not show the form of its password. The changelog asks operators to check both.

**Test.** `PrivilegeTest.roleCannotLogInWhateverElseItMayDo` and `md5HashIsNoPassword`. Both fail without the fix.
