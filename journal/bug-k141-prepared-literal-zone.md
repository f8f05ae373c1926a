# K141: a prepared statement read its literals in each execution's time zone

**Found by** a review of the code, and reproduced against PostgreSQL 18 by the fixer of expressions, both models.

**Symptom.** After `SET TimeZone`, `timestamptz '2024-01-01 00:00'` in a prepared statement meant another instant. It showed only where the literals had not become parameters, as in a statement with `$1`.

**Cause.** Sessions share plans, so such a literal is converted at execution.

**Fix.** A prepared statement keeps its zone, and passes it to an execution in another zone as an internal setting that only literals read. Such an execution copies the session's settings.

**Test.** The statement `departure` in `expressions.sql`.
