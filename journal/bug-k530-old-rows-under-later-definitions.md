# K530: an open transaction read old rows under later definitions

**Found by** the independent tester of recorded histories, a model, and a reviewer of the design, a model.

**Symptom.** After another session's DDL, a block read a rewritten table as empty, saw other columns, or got a final 23503, 23505, 23514 or 42703 that held at no timestamp. COMMIT stored nothing wrong.

**Cause.** Statements are planned with the latest catalog, because the commit needs it. Only the names in the text were checked against the snapshot.

**Fix.** Three rules, none of which costs anything while the catalog is that of the snapshot:

| Rule | Where |
|---|---|
| Each table that the plan scans has its rows at the snapshot. A table that a constraint looks into may be new, but no replacement | `DefinitionChanges.checkReads` |
| An error of a write becomes 40001 if a table or sequence of its plan has another definition than at the snapshot | `DefinitionChanges.checkWriteError` |
| A planning error that the snapshot's catalog does not give, or a query that needs a later column, moves the snapshot, which validates the earlier results. Once a write has ended the snapshot's columns, the earlier plans must hold under the latest ones | `OpenTransaction.checkPlanningError` and `checkColumns` |

**Rejected unbuilt.** Moving the snapshot before every write of a changed table is exact, but changes what later queries of a healthy transaction see, and fails beside an open cursor.
Refusing each write whose columns differ would break a block that first uses a table after its ADD COLUMN.

**Wrong guess.** A table in the snapshot's catalog need not have its rows there: drafts, pending replacements and pending key tables are in it before the commit that fills them.

**What remains.** A successful write under a later default or a later column is validated only at COMMIT. The same holds for a blind INSERT into a table that was created after the snapshot.

**Cost.** A true constraint error beside DDL on the same table takes one retry. So does a write that reaches a new table after any table was dropped, because the catalog does not record which table replaces which.

**Tests.** `LaterDefinitionTest`. `CommitPipelineTest` expected 23514 from a constraint added after the snapshot; it now expects 40001, and 23514 from the retry.
`OpenCursorTest` expected the value of a later column beside an open cursor, which keeps the snapshot; it now expects 40001.
