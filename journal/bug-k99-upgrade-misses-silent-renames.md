# K99: the upgrade changed the meaning of a view whose text still bound after a rename

**Found by** the independent tester of the operator's tools, a model. No release had this: it came with the fix of K55.

**Symptoms.** After a RENAME COLUMN on an earlier release:

- In `x NOT IN (SELECT id FROM u)`, with the key of `u` renamed, `id` became the outer table's column.
- A natural join lost or gained a key.
- The JSON of a whole row had the new key, so `->> 'old'` gave NULL.

**Cause.** `FormerNames` proposed a rename only for a name that failed to bind, or as an exchange. `ViewReplanner` took any other difference from the stored plan for the result of a fix.

**Fix.** While the closest reading differs from the stored plan, the replanner tries further renames: a column that only the stored plan reads gets each known name, a column that the
reading uses loses its name, and the keys of a stored JSON object name the columns. A rename that reduces the difference shows that a fix did not cause it. The reading is then accepted only if no
difference remains; otherwise the view is refused (K96). Refining only after all exchanges failed two tests, because a wrong exchange came closer than the current names.

**Test.** `ViewUpgradeTest.keepsTheMeaningOfATextThatStillBinds`.
