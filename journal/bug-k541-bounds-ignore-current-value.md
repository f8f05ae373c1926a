# K541: ALTER SEQUENCE checks new bounds against the first value

**Open.** No fix has been tried.

**Found by** the independent tester of public SQL behavior, a model.

**Symptom.** A valid MINVALUE is refused. A MAXVALUE or a narrower identity type that the sequence has passed is accepted, and every later INSERT fails.

**Suspected cause,** from reading the code. `SequenceEditor` sees the counter's first value. Only the log leader knows how many values were taken.

**Expected failure.** Two rows of `KnownSqlIssuesTest.statementEndsAsInPostgres`.
