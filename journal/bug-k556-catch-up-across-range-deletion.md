# K556: reading the changes of a range deletion takes quadratic time

**Open.** No fix has been tried.

**Found by** the independent testers of the core and of the design, both models.

**Symptom.** After a DELETE by a range of a secondary index that removes under an eighth of a table with random keys, a COMMIT that must catch up takes over a minute. Subscriptions, view reads and the change feed share the code.

**Suspected cause,** from reading the code. For each page, `RangeRows` scans and sorts the whole range again. That uses up the page's 20 ms, so the page ends after 32 keys.

**Expected failure.** `KnownScaleIssuesTest.commitCatchesUpAcrossARangeDeletion`, which is timed, because the cause depends on a clock.
