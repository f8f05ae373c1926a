# Some outcomes lack the parameter types for a resubmission after DDL

Open for earlier releases. The remainder of [K176](bug-k176-placeholder-parameter-types.md), found by the model that fixed it.

- **Symptom.** After its column or table is dropped, asyncpg still refuses the arguments of a resubmitted write if a release up to 0.3.0 committed it, or if the distinct statements of its transaction have more than 1,000 parameters. Nothing is written, and the look-up works.
- **Cause.** Those outcomes do not hold the types. The limit bounds the size of an outcome.
- **Fix.** A list of types that repeats, as for the rows of VALUES, is stored once, and the limit is 4,000,000 stored types.
- **Open.** After the drop, no stored data holds the types of an earlier release's write. No placeholder type can help, because asyncpg encodes each argument by the described type before it sends anything. Keeping the definitions of dropped tables would cover only later drops, and was not built.
- **Test.** `RequestIdTest.writeWithManyParametersKeepsTheirTypesAfterItsTableIsDropped`. `KnownRestoreIssuesTest.writeOfAnEarlierReleaseKeepsItsParameterTypesAfterItsTableIsDropped` is expected to fail.
