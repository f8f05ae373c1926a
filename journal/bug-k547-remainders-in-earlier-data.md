# K547: remainders of K420, K55 and K172 in data of earlier releases

**Found by** the independent tester who followed up earlier suspicions, a model.

**Method.** The released programs ran two histories for each case, which need different answers. Their backups were decoded and compared field by field. If they are equal, every later release
gives both one answer, so it is wrong for one or refuses the other.

| Case | Affected history | Correct history | Difference |
|---|---|---|---|
| A view sorts by the wrong column | 0.2.0 creates `ORDER BY height` and exchanges two names; 0.4.0 upgrades | 0.2.0 exchanges the names; 0.4.0 creates the view | The catalog's version, by one. Any DDL adds as much |
| A text default stays cut | 0.2.0 creates `varchar(2) DEFAULT 'g1  '`, with and without a widening | 0.4.0 does that with `'g1'` | None; it was part of the same backups |
| `X/2` counts as a transaction of `X` | 0.4.0 commits two requests under `r` and `r/2` | 0.4.0 commits one pipeline `r` with a COMMIT between the same writes | The commit timestamps, which are 28 and 21 ms apart |

**Text defaults: fixed up to a refusal.** Only a default that fills its column can have been cut. If the data may come from 0.2.0, the upgrade marks those like [rounded numbers](bug-k55-upgrade-keeps-old-plans.md),
so a widening gets 0A000 until the default is set again. Writes are unaffected. A column that an earlier release has widened already has lost that length too, and cannot be recognized.

**The view and the id: no fix is possible.** A refusal would have to include every view of 0.4.0 that sorts by a column that it does not select, and every pipeline of any release that committed in two rounds.
Outcomes name no release. Both are ordinary and correct, and would stop working at the upgrade.

**Cost.** One SET DEFAULT before widening a column like `varchar(3) DEFAULT 'USD'`, in data of 0.2.0 or from a backup of 0.4.0.

**Tests.** `RoundedDefaultsTest`, and `KnownUpgradeIssuesTest`, in which the other two cases are expected to fail.
