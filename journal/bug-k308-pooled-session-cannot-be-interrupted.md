# K308: SQL could not interrupt a session behind PgBouncer

**Found by** the independent tester of clients, a model. The fix of K33 caused it.

**Symptom.** `tidemark.cancel_statement` and `terminate_session` returned false for every id that starts with `pooled-`.

**Cause.** `SessionDirectory` chose the gateway by the start of the id.

**Fix.** `SessionIds.isIssuedBy` skips that prefix. No other code parses the start of an id.

**Test.** `PooledRequestIdTest.administratorTerminatesAServerConnection`.
