# DDL confused, dropped or narrowed sequences

**Found by** the independent testers of constraints, of PostgreSQL's behaviour and of suspected bugs, models.

| Symptom | Cause | Fix |
|---|---|---|
| After two tables exchanged names, `nextval` of one name repeated values. A rewrite swapped two colliding names | A column's sequence derives its name from the current names and the order of table ids | After each DDL step, `SequenceEditor.keepNames` stores each name that would have changed. That covers renames, drops and rewrites in one place |
| `DROP DEFAULT` dropped a serial column's sequence | The column was its only description | It becomes a stored sequence that the column owns |
| One `ALTER SEQUENCE ... AS bigint` failed all other DDL, or was undone by it | Every statement converted all sequences to their columns' types | Only a column whose type the statement changes does |
| A new identity shared the id of another sequence | It reused the pending table of an interrupted rewrite, which had reserved no id for it | The pending table has the reserved ids, so it equals only one that needs them |

Storing every name at creation was the other option. It would need a conversion of existing catalogs, and would give every identity the slower plan of a stored sequence.

The check of new bounds has [its own entry](bug-k541-bounds-ignore-current-value.md).

**Cost.** Each DDL step lists the sequences twice.

**Test.** `unused-sequence-values.sql` in `ScriptedStatementTest`, and `DdlPlannerTest.addedIdentityTakesNoIdThatAnInterruptedRewriteHasNotReserved`. Both fail without the fix.
