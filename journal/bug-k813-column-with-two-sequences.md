# `pg_get_serial_sequence` failed for a column that owns two sequences

**Found by** the independent tester of the fix of [K541](bug-k541-ddl-confuses-sequences.md), a model. That fix had caused it, and no release had it.

**Cause.** A serial column now keeps its sequence when it becomes an identity, and the function was a subquery of one row, so it got 21000.

**Fix.** It returns the newest, which is the one in use and the one that 0.5.0 returned. PostgreSQL returned the older one. This costs nothing.

**Test.** The last statements of `unused-sequence-values.sql`, which fail without the fix.
