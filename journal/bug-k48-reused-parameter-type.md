# A reused untyped parameter got a narrower type

**Found by** the independent tester of queries, a model.

**Symptom.** A parameter that was used as a timestamp and as a date became a date, and midnight was stored.

**Cause.** The first use that is bound decides the type, and the binder's order differed from PostgreSQL's. A parameter that had been typed since it was bound was converted silently.

**Fix.** WITH queries, CASE branches, SET and WHERE of an upsert, the subquery of IN, and an UPDATE's RETURNING are bound in PostgreSQL's order, and all values of a row before their conversions. Two different types give 42P08, unless the first cannot lose a part of the value; those forms worked in 0.3.0. A tester then showed a window whose partition key typed a parameter before the call's argument; that order is fixed. Window definitions are still bound before later columns, and DISTINCT ON before GROUP BY, whereas PostgreSQL binds them later; no case was written for those.

**Test.** `parameter-types.sql` in `ScriptedStatementTest`, which differs from PostgreSQL without the fix.
