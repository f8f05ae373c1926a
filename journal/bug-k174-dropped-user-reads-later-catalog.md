# A dropped user read definitions from after DROP USER

Found by the independent tester of clients, a model.

- **Symptom.** Directly after the drop, a session on another gateway listed later users in `tidemark.users` and later tables in `pg_class`. Describe returned the columns of a later table too.
- **Cause.** Those reads refresh the gateway's catalog, but the user was checked before, against the cached one.
- **Fix.** The user is checked again after each read of a system relation, before Describe answers, and before an error is sent, because the tester of the fixes got a later column's type from one. `tidemark.contended_keys` refreshes the catalog for that check, which costs it one more round trip.
- **Test.** `RevokedAccessTest.returnsNoDefinitionFromAfterTheDrop`.
