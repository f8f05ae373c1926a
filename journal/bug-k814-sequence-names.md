# The name of a serial's sequence differs from PostgreSQL's (open)

**Found by** the independent tester of the fix of generated names, a model. Release 0.5.0 has it too.

**Symptom.** A long name loses its end, where PostgreSQL shortens the table's and the column's part. A table and a sequence can have the same name, so `pg_class` lists it twice.

**Cause.** `Sequences.addName` truncates the stem, and avoids only other sequences. The names are derived, not stored, so a fix must keep those of existing sequences.

**Test.** `KnownSqlIssuesTest`, as an expected failure.
