# A foreign key outlived its key, and CASCADE applied to every clause

**Found by** the independent tester of PostgreSQL's behaviour, a model. After `DROP CONSTRAINT pkey CASCADE` beside a second unique index, a DELETE of the parents still deleted all children.
`DROP COLUMN x CASCADE, DROP CONSTRAINT k RESTRICT` dropped another table's foreign key.

**Cause.** A foreign key stored only the parent's columns, and stayed while any key had them. Dependents were reconciled once for each statement, with CASCADE if any clause had it.

**Fix.** `ForeignKey.findReferencedKeyName` names the one key that a foreign key depends on. After each clause that drops something, a foreign key whose key has another name than before is dropped
or refused, by that clause's own CASCADE. The same holds for defaults that call a dropped sequence.

The name is derived and not stored, because a stored one would have to follow renames and rewrites, and earlier data lacks it. Unique constraints are kept in the order of their creation, so only one
fact was missing: whether the primary key came after the foreign key. That is `excludesPrimaryKey`, from cluster version 6 on.

**Remaining difference.** If a unique index is older than a primary key on the same columns, and both precede the foreign key, PostgreSQL chooses the index for a list of columns, and we choose the primary key.
So we do for an earlier release's foreign key whose parent got its primary key later, because the order was not stored.

**Cost.** One optional component in the catalog. A statement that drops and adds the referenced key now needs CASCADE, as in PostgreSQL.

**Test.** `dropped-keys.sql` in `ScriptedStatementTest` compares with PostgreSQL, and fails without the fix.
