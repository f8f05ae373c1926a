# Data that 0.3.0 had damaged could not be opened

**Found by** the independent testers of transactions, commits and queries, all models, as the consequence of K1, K3, K10 and K11.

**How it showed.** An invalid commit stayed in the log or in a checkpoint, and stopped every worker again at each start. If the retracted row
had already been flushed, nothing stopped: the row was deleted, and its index entries, aggregates and unique keys were silently wrong.

**Cause.** Workers treated a retraction of a row that is not stored, a diff below -1 and an index entry without a row as fatal, but saw only
some of them. Nothing checked a stage's retractions before its commit.

**Fix.**

- An invalid change is applied as logged. Skipping or correcting it would make replicas differ, because a replica notices it only in its
  memtable. Sorted and unsorted stages resolve several insertions of one key alike. A replica that notices one logs the table, and rebuilds its
  indexes and aggregates.
- Silent damage cannot be recognized, so the upgrade trusts no derived data. The first sequencer of 0.4.0 appends `DataUpgraded`. Workers use no index
  or aggregate before it, and rebuild all at it. Rebuilding when the checkpoint is opened would not do: replaying the old entries damages them again.
- At that record, workers compare their retained history with the rows, and log each table that has an invalid change.
- Gateways then compare each unique constraint's key table with its table by a sum of hashes, and rebuild those that differ. The sequencer holds
  the writes of tables with unique constraints back until a second `DataUpgraded`.
- `StageValidator` refuses a stage with an invalid retraction with 40001.

**Not covered.** Lost rows stay lost. Damage that is older than the history is repaired, but reported only if it reached a unique constraint.
Only stages that insert new keys are validated: checking the retractions of every sorted stage would cost a look-up for each row of each sweep.

**Cost.** After the upgrade, reads scan their tables until the indexes are rebuilt, and writes of tables with unique constraints wait for one scan
of those tables and their keys. Validating a stage looks up its retracted rows too. The manifest has version 2, and the cluster state a new component.

**Tests.** `ReleaseCompatibilityTest` opens two directories that 0.3.0 damaged, which `KilledReleaseRecorder` wrote. `InvalidChangeTest` covers the workers' part.
Since 0.5.0 the sequencer holds no writes back, because clients are admitted only [after the repair](cluster-version.md).
