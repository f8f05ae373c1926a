# A large key of a unique index on an expression stopped nodes

**Found by** the independent tester of writes and schema changes, a model.

**How it showed.** With a unique index on `rpad(code, width)`, an INSERT of a few bytes whose key had 32 to 60 MB ended one or two nodes with `OutOfMemoryError`.

**Cause.** A unique key is stored as a row of its key table, but only the row of the written table was limited. CREATE UNIQUE INDEX writes the key table directly, and was limited already.

**Fix.** `WriteExpansion.checkKeySizes` refuses a key over 4 MiB with 54000, and keys of one row over 8 MiB together, because a table can have 200 of them. As with rows, a write may keep or remove
stored keys that exceed a limit. The check precedes all effects, because a worker that meets an error passes the row on to the gateway.

**Cost.** The expressions of a unique index are evaluated once more for each written row. Keys of 4 to 30 MB, which 0.5.0 accepted, are refused.

**Test.** `UniqueKeySizeTest`.
