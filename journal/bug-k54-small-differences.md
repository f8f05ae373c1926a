# Small differences from PostgreSQL

**Found by** the independent tester of queries, and the independent tester who followed up the leads, a model.

**Symptom.** `avg(interval)` rounded differently. `make_interval` accepted infinite seconds beside hours of the other sign. `char(n)` lost its padding in a cast to `bytea` or `json`. COPY read numeric escapes in the file's encoding. A column did not see the `set_config` of an earlier one, and an application's setting was unknown again after SET LOCAL.

**Cause.** Each had its own: a second implementation of division, a saturated value that was added to before its check, a cast that parsed the stored text, escapes removed before the conversion to UTF-8, one context for all columns, and no record of assigned names.

**Fix.** Each follows PostgreSQL. A query that reads a table has one context for all columns, so it fails with 0A000 if a `set_config` before its last column changes a setting that it reads.

The first version metered each column by itself, so 100 large columns exhausted the heap in `OverloadTest`. They are counted together again.

**Test.** `select-lists.sql` in `ScriptedStatementTest`, which differs from PostgreSQL without the fix. `CopyReaderTest.numericEscapesAreUtf8BytesInEveryFileEncoding`.
