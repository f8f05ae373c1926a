# K532: the error of a resubmission did not say that it had committed

**Found by** the independent testers of clients' records and of suspected losses, both models.

| Symptom | Cause | Fix |
|---|---|---|
| 57014 or 22012 arrived in place of a committed write's result | That write's TM001 was deferred, and a later error replaced it | The later error becomes TM004, or TM001 inside the committed transaction |
| A migration got 42703 or 42P01 | Its query was planned under the catalog that it had committed | A planning error looks the id up |
| An unchanged `TRUNCATE ... RESTART IDENTITY CASCADE` got TM002 | The outcome had more writes than the text tells | The further writes have their own digest, so a resubmission counts them |
| A committed block got TM004 | See [K480](bug-k480-committed-block-gets-tm004-under-faults.md) | |

One output for each DDL statement would need a new format, and savepoints count writes. Letting the statement take all outputs with its digest fails for two equal statements in a row.

**Cost.** One read by key after a planning error under an id. Such a TRUNCATE that 0.5.0 has committed still gets TM002.

**Tests.** `ResubmissionTest.reportsCommitAndFailureOfRest`, and `migrationDoesNotSeeItsOwnCommit` and `truncationThatCascadesReturnsItsFirstResults` in `ResubmittedQueryTest`.
