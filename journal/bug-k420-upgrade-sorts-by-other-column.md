# K420: an upgraded view of 0.2.0 is sorted by the column that took over a name

**Found by** the developer who fixed [K96](bug-k96-upgrade-refuses-valid-view.md), a model.

**Symptom.** On 0.2.0, create a view `SELECT id FROM parcels ORDER BY cost`, and exchange the names of `cost` and `weight`. After the upgrade the view has the right rows, sorted by the
column that is now called `cost`. PostgreSQL keeps the original column. Release 0.2.0 did not sort the view at all.

**Cause.** Release 0.2.0 removed an ORDER BY without LIMIT from the stored plan, and recorded no named columns. The upgrade has only the text and the current names.

**No upgrade can keep the view.** Release 0.2.0 ran two scripts with the same rows. One was the above. The other created the table with the final names, and renamed the table three times. In their backups the catalog's version,
every table, the view and the rows are equal byte for byte; only the order of the table map differs. The right answers are `1, 2` and `2, 1`, and the upgrade gives `2, 1` for both.

| Alternative | Objection |
|---|---|
| Read earlier catalogs from the log | A new data directory still had them, but the log is truncated after checkpoints, and a backup has none |
| Refuse the view if another column could have had the name | That refuses the second script's view, and nearly every view that is sorted by a column that it does not select |
| Keep the unsorted plan | The order is then wrong for both scripts, as in [K55](bug-k55-upgrade-keeps-old-plans.md) |
| Infer the rename from the name of an index | A user can choose any name, and it does not show whether the view is older than the rename |

**Fix in 0.5.0.** The second alternative, with an upgrade step: a refusal is better than a wrong order. For a view of 0.2.0 with ORDER BY, `ViewReplanner` accepts an inexact reading only if no other
assignment of the names that the stored plan confirms equally gives another plan. A view whose select list names its sort column keeps working. The bug was wider than first described: it affected `SELECT *`, and
the rows of a view with a LIMIT over such a view. Clusters that 0.4.0 has upgraded have lost the evidence.

**Tests.** `refusesASortByAColumnThatTheSelectListDoesNotName` in `ViewUpgradeTest`, and `UpgradedDefinitionsTest`.
