# A name passed to an outer column at earlier timestamps

**Found by** the reviewer of 0.4.0, a model.

**Symptom.** After `holds.depot` was dropped or renamed, `SELECT (SELECT count(*) FROM holds WHERE depot = 1) FROM shipments` still bound, to `shipments.depot`. `AS OF` returned other rows than
the text had given then, a read-only block got two results for one query, and a resumed subscription retracted rows that it had never sent.

**Cause.** `RetiredNames` checked only the columns that the new plan names. A text also depends on the columns that it does not find.

**Fix.** `ImplicitReferences` records three things while a statement is bound. Each makes the statement depend on a table's list of columns, which `RetiredNames` already dates.

| Recorded | Counts for a table that recently |
|---|---|
| Every unqualified name | lost a column of that name |
| A name that hides an outer column, a relation or an output alias | gained a column of that name |
| A natural join, a whole row, a list of aliases, and a `*` under DISTINCT, a set operation or a positional key | gained or lost any column |

The report had only the first kind and natural joins. The others came from listing the places where the binder resolves a name or expands a star; each gave wrong rows.

| Alternative | Objection |
|---|---|
| Record which tables were in scope for each name | A name can miss through a derived table's `*`, so scopes would have to carry the tables behind their stars. Checking all tables of the statement only adds a 40001 when another of them has just lost that name |
| Treat every star and every shadowing name as a use of the list, as subscriptions do | ADD COLUMN would fail every open block with `EXISTS (SELECT * ...)` or an unqualified `id` in a subquery |
| Plan the text again under the catalog of the timestamp | Earlier catalogs are not kept |

A subscription with a snapshot at such a timestamp is now refused like `AS OF`; it used to start with the new meaning.

**A related bug.** `SELECT to_regclass('archive')` without a table ran on the gateway alone, so COMMIT did not plan it again, and a block could commit although the relation had been created meanwhile.
It now takes the snapshot and is validated like a view of constants. Queries that also read system views stay unvalidated: their plans hold all relation names, so any DDL would fail them.

**Tests.** `textThatDependsOnOtherColumnsIsRefusedBeforeTheirChange` and `commitValidatesALookUpOfARelationWithoutATable` in `SnapshotAcrossDdlTest`.
