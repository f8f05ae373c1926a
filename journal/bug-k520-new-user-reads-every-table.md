# A new user read every table

**Found by** a model that followed the manual's caveats. `CREATE USER kiosk; GRANT SELECT ON docks TO kiosk` let that user read all other tables too.

**Cause.** `CREATE USER` defaulted to `READ ONLY`, from the time before grants existed.

**Fix.** It defaults to `RESTRICTED` from cluster version 6 on. Below that version it does not, because the result would depend on the gateway during a rolling upgrade. Stored users are unchanged.

**Cost.** A script that relies on the old default must add `READ ONLY` or grants. Two of the project's own tests did.

**Test.** `PrivilegeTest.newUserHasOnlyItsGrants`, which fails without the fix.
