# K146: one value of 3 MB suspended a result table for 10 minutes

**Found by** an earlier tester, and reproduced by the fixer of expressions, both models.

**Symptom.** Maintenance of `string_agg(body, ',' ORDER BY body)` stopped with "row is too big", and stayed suspended after the row was deleted.

**Cause.** Workers accumulate a view's rows, with no check of their size, if its keys repeat no column. That test missed a column that is repeated inside one key.

**Fix.** It counts those too. The gateway then accumulates such a view, and counts an oversized row as an error, which ends with the row.

**Test.** `ViewValueTest.resultTableIsMaintainedBesideAValueThatItCannotStore`.
