# A restore let the NOLOGIN user tidemark log in

**Found by** the independent tester of backups, a model. After any `CREATE USER` on the target, the disabled first administrator logged in with the backup's password, and had lost its memberships.

**Cause.** Such a statement stores the initial user, so `mergePrivileges` took it for one that the target had defined.

**Fix.** That user is NOLOGIN if either cluster says so, and has the memberships of both. An administrator who is NOLOGIN no longer counts as one who can log in after the restore. This costs nothing.

**Test.** `RestoredUsersTest.keepsTheNoLoginAndMembershipsOfTheFirstAdministratorThatTheNewClusterHasOnlyStored`.
