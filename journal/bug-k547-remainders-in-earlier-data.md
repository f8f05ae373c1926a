# K547: remainders of K420, K55 and K172 in data of earlier releases

**Open.** No fix has been tried.

**Found by** the independent tester who followed up earlier suspicions, a model.

**Symptom.** A view of 0.2.0 that 0.4.0 has upgraded sorts by the column that took over its sort column's name. A text default that 0.2.0 cut to its column's length stays cut after the column is widened. A look-up of `X` counts a separate request `X/2`, which 0.4.0 committed later, as the second transaction of `X`.

**Suspected cause,** from reading the code. The upgrade of 0.4.0 planned the view with the current names and left no sign of that. Release 0.2.0 stored the converted default, and the upgrade doubts only rounded numbers. `Outcome.asSuccessorOf` recognizes a separate `X/2` only if it is the older one. The stored data may lack the evidence for any fix; see [K420](bug-k420-upgrade-sorts-by-other-column.md) and [K172](bug-k172-id-collides-with-numbered-transaction.md). That has not been proved for these forms.

**Expected failure.** `KnownUpgradeIssuesTest`, on a backup that went through 0.2.0 and 0.4.0.
