# K772: a publication of only some operations still omits changes

**Open.** No fix has been tried. **Found** as the remainder of K514, by the model that fixed it.

| Symptom | Cause | Expected failure in `KnownFeedIssuesTest` |
|---|---|---|
| Past 500,000 rows or 64 MiB, an update before a deletion of its row is not sent | The changes of each statement are no longer in memory, and the net change is a deletion | `largeTransactionSendsAnUpdateBeforeADeletion` |
| Past that limit, a reload does not send identical rows | They have no net change | `largeReloadSendsAnIdenticalRow` |
| `publish = 'update'` omits a changed primary key | The log has a deletion and an insertion, and nothing links them | `publicationOfUpdatesSendsAChangedPrimaryKey` |

A fix must stage the changes of each statement instead of keeping them in memory, and record the old key of an update. Both change the log's format.
See [the design](statement-changes-in-the-feed.md).
