# K557: a skip scan and `= ANY (ARRAY(SELECT ...))` take quadratic time

**Open.** No fix has been tried.

**Found by** the independent testers of the core and of limits, both models.

**Symptom.** A range on the second column of an index, below 2,000 first values of which the first few are large, takes over 40 s where a full scan takes 2 s. `= ANY (ARRAY(SELECT ...))` with 100,000 keys takes over 20 s, and `IN (SELECT ...)` under one.

**Suspected cause,** from reading the code. `PrefixEnumerator` seeks every first value again for each page. The join keeps `= ANY` as its condition, and searches the array for each row.

**Expected failure.** `KnownScaleIssuesTest.arrayOfASubqueryIsNotSearchedForEachRow`, which is timed. The skip scan needs 2 million rows, and has no test.
